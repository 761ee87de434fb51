# A damaged key line crashed `verify`

**Found by** an independent tester (a model) who reviewed the fix that lets an export go on under a new audit key. No release has it. **Fixed.**

**How it showed.** `regioncheck verify` panicked on an export whose `key` line held a key of under six bytes. It should say NOT VERIFIED and name the line.

**Cause.** The check of the endorsement, which had refused such a key, moved to the last line. The check of the key's id relied on it.

**Fix.** That check first refuses what is no Ed25519 key. It costs nothing.

**Test.** `TestAKeyLineThatHoldsNoKeyIsAFlaw` in `evidence`.
