# A repeated removal threw out a new replica

**Found by** an independent tester (a model) of keys and nodes.

**How it showed.** A new l4 left the ledger when the removal of the old l4 was repeated.

**Cause.** The membership was changed before the receipt was looked for.

**Fix.** `Request.Begin` checks the key and the receipt, and marks the replica as leaving, before the membership changes.

**Cost.** One more write for each removal.

**Test.** `TestEveryChangeIsLoggedObeysARevocationAndIsMadeOnce`.
