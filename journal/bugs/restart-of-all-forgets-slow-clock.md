# A restart of all coordinators and verifiers cleared slow clocks

**Found by** earlier work, which listed it as a known issue. The tester of timing, a model, showed it on real processes at 217042ec.

**How it showed.** Two clocks that had been found slow confirmed a bettor outside again, for 5.5 s after the restart.

**Cause.** Findings were only in the memory of coordinators and verifiers.

**Fix.** [Proven findings are kept in the catalog](slow-minority-wins-tie.md). That entry has the cost.

**Test.** `TestARestartOfEveryNodeButTheLedgerClearsNoSlowClock` in `internal/node`.
