# With a full link and starved cores, saves can stop

**Found by** the developer (a model), when `TestReadsLeaveAFullLinkToSaves` failed under the race detector, beside the other tests. The leader stepped down, and no read got through.

| Copies of the test, under the detector | 0.4.0 fails | 0.5.0 fails | 0.5.0 without its change to hand-overs |
|---|---|---|---|
| Three on each core | 5 of 12 | 9 of 12 | 10 of 12 |
| One on each core | 0 of 6 | 0 of 6 | 0 of 6 |

**Cause.** It follows the lack of cores, and 0.4.0 has it too. In the crowded runs a batch of saves got no answer in 30 s. We guessed at the new rule for hand-overs, which was wrong.
We did not find the mechanism, and twelve runs cannot show whether 0.5.0 is worse.

**Still open.** `.ci/race` now runs that test by itself, with its limits and workload unchanged. That is no fix, and nothing has shown the fault on the real programs.
