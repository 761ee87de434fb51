# An erasure's `kept` left out set-aside verdicts

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Under a least age it said 1,082, and two more were kept.

**Cause.** Only numbered verdicts were counted.

**Fix.** It also counts the subject's set-aside verdicts that are too young.

**Test.** `TestALeastAgeCountsTheSetAsideVerdictsThatItKeeps`.
