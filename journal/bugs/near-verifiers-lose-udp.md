# A town's loss of UDP is held against its servers

**Its fix is replaced.** [Statements now sign only measurements](../measured-statements.md). No single verifier is excused.

**Found by** the tester of watched servers, a model, on real processes at 217042ec.

**How it shows.** One town's verifiers lose UDP while others still cover the region. No outage is open, and honest servers get slow slots.

**Cause.** The coordinator asks whether the verifiers that it would pick now have lost UDP. Once their loss is known, it picks others.

**Fix.** From cluster version 3, each verifier's loss of UDP is recorded under its name. A check that named it in that time takes only proofs from it, and its slot is excused.
An outage of the region was not chosen: it would excuse servers in other towns, and stopped ones.
One was still listed at the end of each loss, when the verifiers were picked again. Now only verifiers that still lack UDP make one.

**Cost.** A write to the ledger about every fifth of the shortest interval, while a verifier lacks UDP. Until the loss is noticed, a server with an interval of a few seconds can show a flag that no statement keeps.

**Tests.** `TestALossOfUDPExcusesOnlyWhatItCanHaveCaused`, `TestASlotIsNotSlowForVerifiersThatLackedUDP` and `TestAVerifiersLossOfUDPIsOneExcuseThatEnds`.
