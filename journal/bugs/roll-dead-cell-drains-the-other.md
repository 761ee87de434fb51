# A frozen cell kept a roll's wave drained in the other cells

**Found by** a tester of the core (a model), on a cluster.

**Cause.** Cells were undrained in turn, under one limit of 30 s, which the frozen one used up.

**Fix.** All are asked at once.

**Test.** `TestACellThatDoesNotAnswerKeepsNoOtherDrained`.
