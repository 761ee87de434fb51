# A starting coordinator ignored another's finding that most clocks were slow

**Found by** the tester of timing, a model, on real processes at 217042ec.

**How it showed.** Four clocks turned slow while c2 was down, and c1 refused checks. c2 started, and confirmed a bettor outside about 30 times in 5.8 s.

**Cause.** Such a doubt bound only its own writer, whose clock might be the fast one.

**Fix.** [Proven findings are kept in the catalog](slow-minority-wins-tie.md). One against most clocks binds a coordinator until it has itself followed most of them for 10 s with no proof of a loss.

**Cost.** While one coordinator's clock is fast, another that starts refuses checks for 10 to 15 s.

**Tests.** `TestAnotherCoordinatorsProofIsHeeded` in `internal/coordinator/roster`, and `TestAFindingBindsAllUntilAnyCoordinatorSeesTheClockMended` in `internal/coordinator/slowclocks`.
