# An expired certificate that got in at a restart stayed in

**Found by** an independent reviewer (a model) of [the fix for wrong clocks](wrong-clock-power-cut.md). No release had it.

**How it showed.** Coordinators that had been off took the heartbeats of a verifier whose certificate had expired 15 days before, and kept it in service.

**Cause.** Until its first check-in a node judges by its saved date, or after the upgrade by its certificate's time of issue. Open connections were never judged again for expiry.
The revocation of such a certificate would not end them either, since it is passed on only until a week after the expiry.

**Fix.** A connection whose certificate had expired by the wall clock at the handshake is closed once it has by the ledger's date too.

Any open connection, also to a coordinator's HTTPS port, now ends once its certificate has expired by every date that the node has heard, each carried forward by the monotonic clock. So a step of the clocks cuts none.

**Cost.** A connection that was made before a renewal, and has lasted six months more, is made again once.

**What is left.** The peer is admitted until that first check-in. Before it, a node cannot tell a long stop from a clock that is ahead, and to refuse its peers for a wrong clock would keep a restarted ledger down.

**Tests.** `TestAnExpiredCertificateThatAnOldDateLetInIsCutOffByTheNewDate` and `TestAnOpenConnectionEndsWithItsCertificate`. `TestKnownAnExpiredCertificateWorksUntilTheFirstCheckIn` shows what is left.
