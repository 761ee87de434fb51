# A server cannot be erased once its tenant has about 400,000 changes

**Found by** the tester of watched servers, a model, on real processes at 217042ec.

**How it shows.** `audit erase` of a removed server fails each time with "the ledger did not answer", on an idle and healthy cluster.

**Cause.** The erasure reads every former version and every change of the tenant within one request of 10 s, and each try starts again.

**Fix.** From cluster version 3, former versions and changes are indexed by a hash of the name (`catalog.Index`). The index is built behind the writes, in steps that save a cursor, so it covers old history too. An erasure reads the server's own rows and the unindexed tail, and deletes its pointers.
The erasure also read every tenant's kept answers. Those are now found by topic, and deleted in steps.

**Cost.** Two small rows for each edit. Just after the finish, an erasure in a long history gets retry-later until that is indexed.

**Test.** `TestAnErasureFindsAllOfAServerWithoutReadingTheOthersHistory`.
