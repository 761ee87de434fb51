#!/bin/bash
# Two operators each drain one of five verifiers at the same moment, with --people. One should be refused.
# Depends on timing: each must look before the other has drained.
. "$(dirname "$0")/lib/cluster.sh"
up
printf 'name,lat,lon,people\nTown,39.0,-105.5,10000\n' >people.csv
for _ in 1 2 3; do
	regioncheck verifiers drain v2 --people people.csv &
	regioncheck verifiers drain v4 --people people.csv
	second=$?
	wait $! && [ $second = 0 ] && shows "both drains passed the guard, which leaves three verifiers"
	must regioncheck verifiers undrain v2 v4
done
holds "one of the two was refused each time"
