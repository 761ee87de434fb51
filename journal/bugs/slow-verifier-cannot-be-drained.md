# Each coordinator sent the drain of a slow verifier to the other

**Found by** the tester of timing, a model, on real processes at 217042ec.

**How it showed.** `drain`, `retire` and `nodes rotate` failed for a verifier that was set aside for its clock. Each coordinator said that only the other heard it. Nothing in `status` named its clock.

**Cause.** "Up" meant heard in what a coordinator told its peers, and usable in its own view. The guard compared the two.

**Fix.** A coordinator tells its peers its own view. The verifier's note says that its clock runs slow.

**Cost.** None known. While a coordinator of an earlier release runs, the drain still needs `--force`.

**Test.** `TestAVerifierWithASlowClockCanBeDrained` in `internal/node`.
