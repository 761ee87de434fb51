# A coordinator that was paused or cut off used clocks that were known to be slow

**Found by** the tester of timing, a model, on real processes at 217042ec.

**How it showed.** c1 set two clocks aside while c2 was paused. c2 woke, and confirmed a bettor outside for up to 4.7 s.

**Cause.** A coordinator took another's finding of a slow clock only at its start.

**Fix.** [Proven findings are kept in the catalog](slow-minority-wins-tie.md), and the ledger refuses a verdict that was judged without one. That entry has the cost.

**Tests.** `TestAnotherCoordinatorsProofIsHeeded` in `internal/coordinator/roster`, and `TestAFindingBindsAllUntilAnyCoordinatorSeesTheClockMended` in `internal/coordinator/slowclocks`.
