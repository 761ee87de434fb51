# A replica's copy voted beside it once its peers restarted

**Found by** an independent tester (a model) of clients' records. The manual admitted it.

**How it showed.** A copy took a replica's place, both peers restarted, and the network parted. One challenge got a verdict on each side.

**Cause.** Which run is the later was known only in memory.

**Fix.** A replica syncs a peer's generation to its note before it answers that peer.

**Cost.** A start waits for one sync on each peer, and a peer whose disk hangs does not answer it.

**Tests.** `TestPeersThatRestartStillRefuseTheOlderCopy`. `TestRandomTwins` now keeps the copy running while all its peers are down.
