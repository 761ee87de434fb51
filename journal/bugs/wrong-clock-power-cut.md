# One replica's wrong clock kept the ledger down after a power cut

**Found by** an independent tester (a model) of the core.

**How it showed.** All three replicas restarted, one with its clock three years behind, or two ahead. There was no leader until the clock was set.

**Cause.** That replica refused its peers' certificates by its own clock, and a recovery needs an answer from every voter.

**Fix, for a clock that is behind.** A clock that is before the node's own certificate began is certainly wrong, so the node then judges its peers at that certificate's time of issue.
Nor does it ever judge them over six months before that time, when a peer's newer certificate may not have begun.

**Fix, for a clock that is ahead.** Each check-in tells a node the ledger's time, which it saves once a day. It judges its peers by that date plus the time that it has run since, or by its wall clock
if that is earlier. A revocation is passed on until a week after its certificate has expired, so the date is as old as the node's list of revocations, and admits no certificate that was refused then.

We did not judge at the node's own time of issue. That would let a stolen certificate work for up to a year after it expired, and would not help a clock that is six to twelve months ahead.

**Cost.** One write to the credentials folder a day. A node that has been off accepts certificates that expired meanwhile until its first check-in, as it does those that were revoked meanwhile.

**Tests.** `TestANodeWhoseClockIsYearsBehindStillMeetsItsPeers`, `TestCertificatesExpireByTheClustersDateAndNotByOneClock` and `TestANodeSavesTheClustersDateOnceADay`.
