# Three kinds of revocation did not wait for the bucket

**Found by** a reviewer of the design (a model), by reading, and an independent tester (a model), on a cluster.

**How it showed.** With the bucket down, a server's key was replaced, a node was replaced and a tenant was closed. All succeeded, and a recovery undid them.

**Cause.** Each route chose whether to wait.

**Fix.** The catalog judges a change by what it lists, and a new kind of redo waits unless it is named as routine. A route now asks only for repeats that write nothing. A `join` that replaces a node writes its credentials and exits with 3, so that a cluster can still be mended.

**Cost.** Those commands get retry-later while the bucket is down. So do `nodes rotate`, which waits once the node has retired its old keys, and a `fleet enrol` that states a known server's key, since it may be a repeat.

**Test.** `TestNothingThatTakesARightAwaySucceedsWithoutTheArchive`.

**Wrong guesses.** That every withdrawal of a join token should wait. A second tester (a model) showed that a node's second token then never came while the bucket was down.
