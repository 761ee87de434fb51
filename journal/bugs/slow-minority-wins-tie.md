# One coordinator went on using clocks that another had set aside

**Found by** the tester of timing, a model, on real processes at 217042ec.

**How it showed.** Two of five verifiers and c2 lost 7%. c1 set the two aside. c2 still confirmed a bettor outside after 50 s.

**Cause.** Each coordinator kept its findings in its own memory, and heeded another's only at its start.

**Fix.** A finding that [calls have proven](sometimes-slow-clock.md) is saved in the catalog, with the fence that refuses verdicts which were judged without it. It binds every coordinator.
A coordinator accuses a verifier only if at least half of the clocks have kept pace with its own, so one whose clock is fast cannot take the fleet out.

Findings by heartbeats are not saved. A queue on one coordinator's route can cause one, and it would then cost every coordinator that verifier.

**Cost.** A new kind of catalog entry, so this needs cluster version 3. A mended clock returns after about 30 s, where it took 15 to 20 s.
A loss that is too small to prove on its route must still be found by each coordinator for itself.

**Tests.** `TestAnotherCoordinatorsProofIsHeeded` in `internal/coordinator/roster`, and `TestAFindingBindsAllUntilAnyCoordinatorSeesTheClockMended` in `internal/coordinator/slowclocks`. `TestOnlyAClockThatOthersContradictIsAccused` has the fast coordinator.
