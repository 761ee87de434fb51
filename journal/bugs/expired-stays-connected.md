# An expired certificate that got in at a restart stayed in

**Found by** an independent reviewer (a model) of [the fix for wrong clocks](wrong-clock-power-cut.md). No release had it.

**How it showed.** Coordinators that had been off took the heartbeats of a verifier whose certificate had expired 15 days before, and kept it in service.

**Cause.** Until its first check-in a node judges by its saved date, or after the upgrade by its certificate's time of issue. Open connections were never judged again for expiry.
The revocation of such a certificate would not end them either, since it is passed on only until a week after the expiry.

**Fix.** A connection whose certificate had expired by the wall clock at the handshake is closed once it has by the ledger's date too.

Any open connection, also to a coordinator's HTTPS port, now ends once its certificate has expired by every date that the node has heard, each carried forward by the monotonic clock. So a step of the clocks cuts none.

**Cost.** A connection that was made before a renewal, and has lasted six months more, is made again once.

**What is left.** The peer is admitted until that first check-in. Before it, a node cannot tell a long stop from a clock that is ahead, and to refuse its peers for a wrong clock would keep a restarted ledger down.

No rule can do both. A node that was off for two years with true clocks, and one that restarts at once with a clock two years ahead, have the same disk and read the same time. In the first the peer's certificate has expired, and in the second it has not.
The ledger's date would settle it, but comes only over connections that need this answer, and the peer's word is worth nothing.
What gets in is a certificate that the node would have admitted when it stopped. To refuse by the wall clock was the earlier rule, and was [the worse bug](wrong-clock-power-cut.md).

**Tests.** `TestAnExpiredCertificateThatAnOldDateLetInIsCutOffByTheNewDate` and `TestAnOpenConnectionEndsWithItsCertificate`. `TestKnownAnExpiredCertificateWorksUntilTheFirstCheckIn` shows what is left.
