# The archive's backup stood at a gap for 100 s

**Found by** the tester of [the last check](../last-check-0.7.0.md) (a model). **Open,** with no script or test that repeats it.

**How it showed.** Five replicas had a new leader about every 5 s, and their bucket failed for half of the time. Three fetches in 54 s all ended at entry 988, while the log reached 3,808. A run with three replicas had a like gap.
Both healed by themselves, and the buckets then held every verdict.

**Cause.** Not traced. The replicas had archived only 2 of 10 packs.
