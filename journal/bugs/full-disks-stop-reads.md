# With most disks full to the brim, an election could stop all reads

**Found by** an independent tester (a model) of the core.

**How it showed.** Both followers had 20 MB free, and the leader held one verdict that they had refused. When it was elected again, reads got 503 and backups were incomplete until space was freed.

**Cause.** A new leader serves no read until a majority has its whole log, and a follower with under 32 MiB free took no verdict, however small.

**Fix.** Such a follower takes entries of earlier terms, up to half of its free space. A tail that is larger than that still waits for room.

**Considered.** A leader that commits nothing could step down. Followers that have restarted cannot lead without its tail, so that cures less.

**Test.** `TestReadsGoOnWhenALeaderWithAVerdictThatFullDisksRefusedIsElectedAgain`. The tester's script holds.
