#!/bin/bash
# A tenant uploads a border again and again. Its honest server with data, whose agent runs throughout, should not be flagged.
# Depends on timing: the uploads must come at least about once a second.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/watched.sh"
uploads=0
redraw() { add_region US "[[-150,5],[-105,5],[-60,5],[-60,72],[-105,72],[-150,72.$((++uploads))1],[-150,5]]"; }
flagged_after_redraw() { redraw && server_is db .flagged; }
up
head -c 4M /dev/urandom >db.bin
enrol db 10s
must tenant fleet change db --data "$(regioncheck data commit db.bin --out db.index --json | jq -r .commitment)"
REGIONCHECK_DATA=db.index run_agent db
within 40 confirmed db || holds "the server was not confirmed"
within 90 flagged_after_redraw && shows "an honest server with a running agent is flagged: $(jq -r '.servers[0].cause' fleet.json)"
holds "the server is not flagged"
