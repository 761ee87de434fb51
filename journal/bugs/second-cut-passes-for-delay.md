# After a link flapped, verifiers that were cut off for seconds gave CONFIRMED

**Found by** a tester of the core, a model, on real processes at 217042ec.

**How it showed.** All verifiers lost both coordinators, and returned. In a second cut, of 2 to 6 s, they measured a bettor, and all five reports counted. No round trip was short.

**Cause.** When most verifiers fell silent together, a coordinator took it for a cut only if heartbeats were lost. That relied on a verifier closing its stream after 1.5 s.
After a flap a verifier waits up to 24 s, so TCP delivered every heartbeat late.

**Fix.** The coordinator applies the limit itself. A heartbeat that is 1.2 s overdue counts as a gap, unless another coordinator heard the verifier throughout, or its own stall explains it.

**Cost.** A delay of that length on every coordinator's link voids the challenges in flight.

**Test.** `TestASoleCoordinatorTellsLostBeatsFromLateOnes` in `internal/coordinator/roster`. It used to require that heartbeats which were 10 s late void nothing, which is this bug.
