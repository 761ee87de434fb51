# A verifier's old machine passed the survey for its new one

**Found by** a tester of the core, a model, on real processes.

**How it showed.** A verifier was given a new host while its old machine ran, and was active again within 8 s. The new machine, 550 km from its listing, then counted in 112 of 113 CONFIRMED verdicts.

**Cause.** The subject of a survey calls its peers, on orders that come over its heartbeat stream. Its own address played no part.

**Fix.** Probation ends only once a peer has fetched a report from the surveyed run at the listed address. A survey that began before the address changed is dropped.
The coordinator's own test of that address would not do, since a coordinator need not have UDP.

**Wrong guess.** The first fix always called `peer_udp`, which in the tester's script still led to the old machine. A run that was first surveyed under another address must now answer at the public one.

**What is left.** An old machine that restarts after the edit passes, if `peer_udp` still leads to it.

**Cost.** One more exchange for each survey on probation. A verifier that its peers cannot call now stays on probation, and its note says why.

**Test.** `TestTheOldMachineCannotPassTheSurveyForANewAddress` in `internal/coordinator/survey`.

What is left shows in `TestKnownTheOldMachinePassesForANewAddressOnceItHasRestarted`.
