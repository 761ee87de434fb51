# An outage of the good verifiers cleared the slow ones

**Found by** the tester of timing, a model, on real processes at 217042ec.

**How it showed.** Two clocks lost 1%, and were set aside. The other three verifiers were down for 25 s. After they returned, the slow ones counted for 5 to 20 s.

**Cause.** A clock was cleared by agreeing with the median of those that were heard, and the slow ones had become that median.

**Fix.** While the median is losing, a slow clock is compared with the coordinator's own. A finding by calls ends only when the proofs do.

**Cost.** No clock is cleared at a coordinator whose own is fast. That one refuses checks anyway.

**Test.** `TestAnOutageOfTheGoodClocksClearsNoSlowOne` in `internal/coordinator/roster`.
