# A cut while no coordinator ran voids no report

**Open.**

**Found by** earlier work, which listed it as a known issue. The tester of timing, a model, showed it on real processes at 217042ec.

**How it shows.** Both coordinators are down while a verifier is cut off for 5 s. They start again, and its report for an earlier challenge counts. The measurement itself was complete and true.

**Cause.** A gap that a coordinator's own start explains counts against a verifier only if another coordinator saw it.

**What is left to try.** No fix has been tried. Voiding every challenge across a time when no coordinator listened would end it. That would also make every check in flight INCONCLUSIVE whenever a lone coordinator restarts.

**Test.** `TestKnownACutWhileNoCoordinatorRanVoidsNothing` in `internal/coordinator/roster` is expected to fail.
