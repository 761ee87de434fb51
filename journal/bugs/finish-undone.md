# A recovery can undo upgrade finish

**Found by** an independent tester (a model), on a cluster.

**How it showed.** The bucket refused puts during the finish, and a recovery from it made a cluster of version 2. The finish can be repeated.

**Cause.** The finish is not listed, and does not wait for the bucket.

**Open.** An untried fix is to list it, answer once the archive has it, and have `recover` honour it.

**Test.** None yet.
