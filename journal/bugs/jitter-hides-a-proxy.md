# Jitter hid a proxy's gap, and patience made that worse

**Found by** the tester who played a sportsbook's first days (a model), at 0.8.0.

**How it showed.** Chromium was 10 ms behind a plain SOCKS proxy, whose line had up to 16 ms of jitter. With patience and a limit of 8 ms, 23 to 27 of 32 wagers were taken.

**Cause.** The key's time was the second fastest of up to 32 probes. TCP's was the least of the handshake's few, since the proxy's kernel held its later acknowledgements back for the answer, and the verifier dropped those that it did send.
So TCP's time kept more of the jitter, and that came off the gap.

**Fix.** Where a pass asks for TCP's time, each probe goes in two segments, which are acknowledged at once, and no acknowledgement is dropped. So that jitter is not taken for a gap, an exchange goes on while its gap is over 5 ms.
The tester's script then took 0 of 32, twice. [The options and their numbers](../checking-again.md#the-gap).

**Cost,** only to asks with `max_tcp_gap_ms`. Honest gaps on that line are about 1 ms wider: 2 of 96 patient checks were refused where none was, and 27 of 96 plain ones where 18 were.
A check with a wide gap takes all its patience, or up to 400 ms with none. Each probe costs two more packets, and its answer is timed by the clock, so fewer browsers may be CONFIRMED. That was not measured.

**Tests.** `TestWhereTCPIsTimedEveryProbeIsAcknowledgedBeforeItsAnswer`, `TestEveryProbeTimesTCPIfItsPassAsks` and `TestAWideGapBuysProbesUntilItNarrowsOrTheTimeIsUp`.
