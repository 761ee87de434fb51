# Asks failed when a NAT reset several streams

**Found by** a tester of the clients (a model), on 0.8.0, in 3 runs of 3, in Go, Node and Java.

**How it showed.** One URL had three coordinators behind it, and so three streams. A NAT forgot them, and reset each at its next use. About one ask then failed with a plain error, though new connections worked.

**Cause.** A call is repeated once after a break, and the repeat went to another stream that was just as dead. Only silence ended the others.

**Fix.** While a proven stream is left, a call whose stream broke goes to that, up to 16 times. So the client's one repeat is kept for a new connection.
To close all streams at the first break would be simpler. But one coordinator's crash would then stop the calls of all the others for a handshake.

**Cost.** Such a call can take a round trip for each dead stream.

**Tests.** `TestNoCallFailsWhenANATResetsEachStreamAtItsNextUse`, "a break is reported only once no old stream is left" in Node, and `noAskFailsWhenEachOldStreamBreaksAtItsNextUse` in Java.
