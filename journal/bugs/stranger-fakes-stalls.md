# A stranger made verifiers report stalls

**Found by** a tester of verdicts (a model), on 0.8.0.

**How it showed.** With no key or pass, 16 WebSocket connections a second to two verifiers took honest provers from 40 CONFIRMED of 40 to between 3 and 10. Their reports were signed `paused`.

**Cause.** A verifier counts a stall if a packet has waited 50 ms since the kernel stamped it. A message in the same segment as the upgrade request stayed in TLS's buffer until the next byte came, and was then delivered with its old stamp.

**Fix.** The tester proposed to empty that buffer. But a sender has other ways to hold stamped bytes back, such as leaving out the segment before them. So a stream's stamp now counts towards a stall only in an open exchange.
The clocks are then read every 25 ms, and a wait counts only from the last reading, so even a pass buys no false stall. A datagram's stamp still always counts: nobody can hold one back.

**Cost.** A browser's hello that lies through a pause of an otherwise idle verifier no longer shows that pause. It voids nothing, since no exchange was open, and a pause of 150 ms still shows while any report can be submitted.

**Tests.** `TestAMessageThatItsSenderHeldBackIsNoStall` and `TestABrowsersAnswerThatWaitsShowsAStall`.
