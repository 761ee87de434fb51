# `verifiers verdicts --changed` left out `near` decisions

**Found by** an independent tester (a model) of verdicts.

**How it showed.** Three wagers were let through as `near` on a verifier that was then revoked. Without it they were `neither`, and the command said that none would differ.

**Cause.** It compared only outcomes, and a `near` verdict is INCONCLUSIVE either way.

**Fix.** It compares and prints decisions too. Its JSON also has the bound that is left, for gates that apply their own limit. It costs nothing.

**Test.** `TestADecisionThatWouldDifferIsAChange` in `internal/cli/recall`.
