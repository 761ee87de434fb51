# Replacing the only running coordinator destroyed the keyring

**Found by** an independent tester (a model) of keys and nodes.

**How it showed.** The join was saved and not answered, and no coordinator could start again.

**Cause.** The coordinator took the keyring from itself, and the new keys were only in memory.

**Fix.** No coordinator admits its own replacement, and a join saves its keys first.

**Cost.** The only coordinator is replaced by adding another first.

**Test.** `TestACoordinatorDoesNotAdmitItsOwnReplacement`.
