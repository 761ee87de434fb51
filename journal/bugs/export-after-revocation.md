# An export succeeded, and left a file that failed `verify`

**Found by** the tester of the libraries (a model), on a cluster.

**How it showed.** The file had a redacted verdict whose signing key was then revoked. The next run replaced its good end.

**Cause.** A run checked only the keys that it had written itself.

**Fix.** If a key of the earlier end has gone, or there is no end, the run looks through the file's `key` lines, and fails before it signs.

**Cost.** That reads the file once.

**Test.** `TestAFileHasEveryKeyThatSignedWhileItWasRead`.
