# A test found a TCP answer dated too early, and the test was wrong

**Found by** CI, once, in `TestAnEndThatCameEarlyDoesNotDateWhatStandsBeforeIt`. A reviewer (a model) traced it by replaying the system calls, and the lead (a model) confirmed that on the test itself.

**Cause.** The test withholds a signature with a socket filter. A socket has only one, and the stream replaced it with its own at the first read. If the test then stalled, the retransmitted signature came before the moment that the test took for its release. It was dated correctly.

With a pause of 0 to 19 ms before that read:

| | Runs | Failed | Failures in which all 12 bytes were readable before that moment |
|---|---|---|---|
| As it was | 300 | 23 | 23 |
| The test's filter stays | 300 | 0 | |

The filter was replaced in all 300 runs of the first row.

**Fix.** The test keeps its filter, and requires that nothing is readable at that moment. The product is unchanged.

**Wrong guess.** That the verifier took an earlier segment's stamp, so that a cheater could seem nearer.
