# A verifier's old machine passed the survey for its new one

**Found by** a tester of the core, a model, on real processes.

**How it showed.** A verifier was given a new host while its old machine ran, and was active again within 8 s. The new machine, 550 km from its listing, then counted in 112 of 113 CONFIRMED verdicts.

**Cause.** The subject of a survey calls its peers, on orders that come over its heartbeat stream. Its own address played no part.

**Fix.** Probation ends only once a peer has fetched a report from the surveyed run at the listed address. A survey that began before the address changed is dropped.
The coordinator's own test of that address would not do, since a coordinator need not have UDP.

**Wrong guess.** The first fix always called `peer_udp`, which in the tester's script still led to the old machine. A run that was first surveyed under another address must now answer at the public one.

**Second fix.** An old machine that restarted after the edit still passed, if `peer_udp` led to it. An edit of the host is now refused if `peer_udp` stays or becomes the old address. A replacement may keep it, since the old machine's keys end.
The proposal was to delete the first fix's memory of the old address. It stays: the refusal compares text, so it misses another name for the old machine, a second edit, and an edit through a coordinator of 0.7.0.
Those now take an operator who states a wrong `peer_udp`, and a restart of the old machine. Two machines with the same keys cannot be told apart.

**Cost.** One more exchange for each survey on probation. A verifier that its peers cannot call now stays on probation, and its note says why.

**Test.** `TestTheOldMachineCannotPassTheSurveyForANewAddress` in `internal/coordinator/survey`, and `TestAVerifiersHostIsNotEditedWithoutItsAddressForPeers` in `internal/cluster/enrol`.
