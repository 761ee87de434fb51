# One hung handshake stopped a client with one URL for 30 to 60 s

**Found by** the tester of the clients (a model), on a cluster.

**How it showed.** A TCP load balancer passed a new stream to a frozen coordinator. Go had no answer for 33 s and Node for 63 s, while new connections were served after 6 s.

**Cause.** Every call joined the one stream that was still connecting. Only TCP's own handshake was tried again.

**Fix.** With one URL, Go makes short tries beside the whole handshake every 2 s. Node gives new calls another stream after 2 s, and keeps whichever opens.

**Cost.** A frozen coordinator gets a handshake every 2 s from each such client.

**Test.** `TestAHungHandshakeHoldsUpNoStream` and `stream.test.ts`.

## Plain requests

Another tester (a model) showed that this covered only streams. Agents make plain requests, so with one of two coordinators frozen behind a TCP balancer, 8 of 8 honest servers were signed as stopped.

With one URL, a plain request whose handshake has taken 2 s now opens two spare connections, up to four times, and uses whichever works first. That costs a slow service up to eight more handshakes for each such client.
`TestAHungHandshakeHoldsUpNoPlainRequest` shows it.

The first version cancelled the spares once the call had a connection. On a cluster that sometimes closed the very connection, and failed the call. `TestASpareOutlastsTheWaitThatItEnds` has that.

**Left.** Each hung handshake still costs 2 s or more, which can cost a slot at intervals of about 10 s. `TestKnownHungHandshakesOutlastAShortSlot` is expected to fail.
A client cannot tell a frozen coordinator from a lost packet without waiting, and earlier spares would swamp a slow link again, as below. An agent that kept its connection would make fewer handshakes, but would wait on that connection when its coordinator froze.
The service cannot excuse the slot, since it never saw the ask. The tester found no such loss behind the packaged nginx.

**A fault of that fix,** found by its tester (a model). Spares swamped a link that was only slow: of 60 clients behind 128 kbit/s, up to 29 failed where none had. There are now no spares once the handshake has been answered, and they come later if TCP was slow (`TestAHandshakeThatHasBeenAnsweredGetsNoSpares`).
