#!/bin/bash
# x.sh "ENV" args
e=$1; shift; echo -n "$1 $e: "; env $e bin/regionlab run "$@" --out /tmp/k > /tmp/k.txt 2>&1; grep -E '^ +(asking|measuring|submitting)' /tmp/k.txt | awk '{printf "%s/%s ", $(NF-4), $(NF-2)}'; grep -o '(worst second.*)' /tmp/k.txt | tr -d '\na-z'; grep -o 'verdict, [0-9.]*%' /tmp/k.txt | cut -c9- | tr -d '\n'; tail -1 /tmp/k.txt | cut -d' ' -f2,5-7,9,13,15- | sed 's/[a-z_0-9]*=//g;s/^/ /'; rm -rf /tmp/k
