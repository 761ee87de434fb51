# A queue on a coordinator's own link makes it blame every verifier

**Found by** an independent tester (a model) of verifiers' health. **Open.**

**How it shows.** The round trip of one coordinator's heartbeats grows to 1.2 s. It saves INCONCLUSIVE with all verifiers `down`, while its peer confirms. 0.4.0 confirmed these checks.

**Cause.** [The roll call](../roll-call.md) gives up a verifier whose answer is late. The grace period, for when most are late together, looks only at beats.

**Test.** `lab/known/slow-link-blames-all.sh` is expected to fail.
