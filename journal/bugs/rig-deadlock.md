# The ledger's test rig could deadlock

**Found by** the lead (a model), in one of nine runs of `make test`. The product is not affected.

**Cause.** Pebble's `MemFS.Lock` takes a read lock twice. A test that copied a running replica's disk took the write lock between the two, while the replica renewed the lock on its folder.

**Fix.** The rig keeps the two apart (`ledgertest/disk.go`).

**Test.** It has none of its own. Every test that copies a running replica's disk goes through it.
