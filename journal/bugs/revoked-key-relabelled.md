# A file that a revoked key signed could show the current key's id

**Found by** an independent tester (a model) of the clients.

**How it showed.** With the `kid` on its last line changed, an extract that only a revoked key had signed verified, and passed the manual's test for theft.

**Cause.** The audit key endorses a key and not its id. The test that alters every byte even excused that one as harmless.

**Fix.** An id has always been the key's first six bytes, and `verify` now requires that. The excuse is gone. It costs nothing.

**Test.** `TestAKeyCannotTakeAnothersID` in `evidence`.
