# An expired certificate that got in at a restart stayed in

**Found by** an independent reviewer (a model) of [the fix for wrong clocks](wrong-clock-power-cut.md). No release had it.

**How it showed.** Coordinators that had been off took the heartbeats of a verifier whose certificate had expired 15 days before, and kept it in service.

**Cause.** Until its first check-in a node judges by its saved date, or after the upgrade by its certificate's time of issue. Open connections were never judged again for expiry.
The revocation of such a certificate would not end them either, since it is passed on only until a week after the expiry.

**Fix.** A connection whose certificate had expired by the wall clock at the handshake is closed once it has by the ledger's date too.

**What is left.** The peer is admitted until that first check-in. Connections to a coordinator's HTTPS port are not judged again, and serve check-ins and health.

**Test.** `TestAnExpiredCertificateThatAnOldDateLetInIsCutOffByTheNewDate`.
