# A far coordinator counted reports that a near one had discarded

**Found by** the tester of clocks, a model, on real processes at b10bdfe9.

**How it showed.** A near coordinator saw two clocks lose 30 ms. Five seconds later an outsider submitted to one that was 60 ms away, and was CONFIRMED.

**Cause.** One node's memory held a fact that all needed. Only findings were shared, and one loss is no finding.

**Fix.** The coordinator tells the verifier in its next call, and the verifier counts the loss as a stall. Every verdict already waits for an answer that carries the verifier's last stall, so no coordinator needs to hear from another.
The coordinator first waits until half of the other verifiers have been heard with less than half of that loss. Otherwise one fast coordinator would void honest reports everywhere.

The catalog was not used. It would take a write for each loss, and each would refuse all tenants' verdicts that were on their way.

**Cost.** 8 bytes in the calls to a verifier that has lost time, from cluster version 5. Other coordinators give the reason as `paused`.

**What is left.** The near coordinator needs a beat and a call to see the loss, and the others' beats to believe it: up to 1.2 s with idle verifiers. A check that is submitted to a far one within that time has only [that one's bound](loss-within-a-round-trip.md).

**Tests.** `TestAVerifierIsToldOfALossThatWasSeen` in `internal/coordinator/roster`, and `TestALossThatOneCoordinatorSawIsToldToAllOfItsCell` in `internal/verifier`. The tester's script and its control hold.
