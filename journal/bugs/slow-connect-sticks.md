# A stream that was slow to open kept that delay as its patience

**Found by** an independent tester (a model) of the clients.

**How it showed.** A client with one URL opened its stream while the coordinator was frozen for 15 s. When a NAT later forgot that connection, no call was answered for 17 to 19 s, in Go and in Node.

**Cause.** The time of connecting is added to each call's 3 s, for slow networks, and nothing lowered it.

**Fix.** Once a ping is answered within a second, at most a second is added.

**Tests.** `TestAStreamThatWasSlowToOpenGetsNoMoreTimeOnceItIsQuick`, and its like in `stream.test.ts`. The tester's script holds.
