# New seeds, before 0.9.0

The aim is 10,000 new seeds after the last change to consensus. **It has not been reached.** Forty seeds of every random simulation take about four minutes of a core, so all would take 17 hours of one, and the machine was full of other tests.

    go test -c -o s.test ./internal/ledger/consensus
    seq 1010000 40 1019960 | xargs -P30 -I{} sh -c 'GOMAXPROCS=1 ./s.test -test.run "TestRandom|HoweverLong" -first-seed {} -seeds 40 > {}.out'

| Code | Seeds | Result |
|---|---|---|
| With attested commits and overlapping witnesses | 960, from 1000000 | Nothing was lost. In four, [a new leader on slow disks never committed](bugs/slow-disks-pass-for-hung.md#a-new-leader-that-never-commits) |
| de221587, which fixes that | 1200, from 1010000 | No seed failed. One batch of 40 failed a check of its own coverage: with five replicas, none of its seeds had a loss with most disks |
| With two branches, before [vouchers](attested-commits.md#vouchers) were deleted | 1,240, from 2000000 and 2001000 | Nothing was lost. Seed 2000220 found that a force read an unwritten entry, which 222d70d9 fixes. One batch failed a check of its own coverage |

Some simulations play half as many seeds as they are given.
