# A table listed a challenge as often as it was named

**Found by** an independent tester (a model) of the clients.

**How it showed.** `audit export --csv` with one challenge named three times wrote three rows, and counted three verdicts.

**Cause.** Only an extract dropped repeats from its list, and it took an id in capitals for another.

**Fix.** Both take each id once, however it is spelt.

**Test.** `TestATableListsAChallengeOnceThoughItIsNamedTwice`.
