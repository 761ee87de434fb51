#!/usr/bin/env bash
# Every disk of every node is put back to before a verdict. The cluster serves without it.
. "$(dirname "$0")/lib/cluster.sh"
up
nodes=$(ls cluster/nodes)
crash $nodes
mkdir old && cp -a data cluster/nodes old
start $nodes
must check $C1
mv verdict.json lost.json

crash $nodes
rm -rf data cluster/nodes && mv old/data . && mv old/nodes cluster
start $nodes
within 60 check $C1 || holds "the cluster does not serve"
must tenant audit --json >log.json
grep -q "$(jq -r .challenge lost.json)" log.json && holds "the verdict is in the log"
[ "$(jq .seq lost.json)" != "$(jq .seq verdict.json)" ] || setup_failed "its number was used again"
shows "verdict $(jq .seq lost.json) was returned and is gone, and the next has the number $(jq .seq verdict.json)"
