# An export that ran across a rotation of the signing key failed `verify`

**Found by** an independent tester (a model) of the clients.

**How it showed.** The log had an erased subject. An export and an extract both exited with 0, and `verify` failed them as if a key had been revoked.

**Cause.** The keys for the last line were read before the first page, but a redaction is signed with the key that is active when it is read.

**Fix.** They are read after the last page. If a key that signed part of the run has been revoked by then, the run fails and writes no end.

**Test.** `TestAFileHasEveryKeyThatSignedWhileItWasRead`.
