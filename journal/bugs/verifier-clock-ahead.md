# Verifiers whose clocks were far ahead dropped out

**Found by** an independent tester (a model) of verdicts.

**How it showed.** Two of five verifiers were 400 days ahead. Once the coordinators had restarted, every check was `verifiers_down`.

**Cause.** By their own clocks, the coordinators' certificates had expired.

**Fix, cost and tests.** Those of [a replica whose clock is ahead](wrong-clock-power-cut.md).
