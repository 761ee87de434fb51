# One replica's wrong clock kept the ledger down after a power cut

**Found by** an independent tester (a model) of the core.

**How it showed.** All three replicas restarted, one with its clock three years behind, or two ahead. There was no leader until the clock was set.

**Cause.** That replica refused its peers' certificates by its own clock, and a recovery needs an answer from every voter.

**Fix, for a clock that is behind.** A clock that is before the node's own certificate began is certainly wrong, so the node then judges its peers at that certificate's time of issue.

**Still open, for a clock that is ahead.** A node cannot tell that from certificates that have really expired. Judging at the time of issue there too would let a stolen certificate
work for up to a year after it expired, against any node whose own had expired, and would not help a clock that is six to twelve months ahead. We did not take it.

**Tests.** `TestANodeWhoseClockIsYearsBehindStillMeetsItsPeers` in `internal/pki/identity`. `lab/known/clock-ahead-power-cut.sh` shows what is left.
