# Two exports at once damaged a file, and both succeeded

**Found by** an independent tester (a model) of the clients.

**How it showed.** A scheduled run began while a slow one was still going. Both exited with 0, and `verify` then took the file for tampered.

**Cause.** Nothing locked the file, and each run wrote at its own offset.

**Fix.** A run locks the file before it asks the service anything, and a second is refused. An export now needs a file system that has locks.

**Test.** `TestASecondRunOnOneFileIsRefused` in `evidence`.
