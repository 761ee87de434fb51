# Two restores in one millisecond share a history

**No wrong answer.** It was a lead of a developer (a model), which another tested.

Two restores that know nothing of each other take the same history if their clocks read the same millisecond. Nothing rests on that number alone:

- Each has its own random cluster id, so their replicas ignore each other.
- Each draws its own epoch, so a challenge of one has expired in the other.
- Numbers jump to the ledger's time at the first verdict, and not to the history's.
- Neither replaces the other, so a coordinator that knows a mark of one refuses the other as rolled back.

Two forces of one ledger need majorities, which overlap. The later one hears of the earlier's term and goes past it, unless the replica that they share is put back within that millisecond.

**Test.** `TestTwoRestoresInOneMillisecondShareNoChallengeAndNoNumber`.
