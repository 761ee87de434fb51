# Clocks that lost time and made it up confirmed an outsider

**Fixed where the processor's cycle counter runs on, and open where it stops too.**

**Found by** the tester of clocks, a model, on real processes at b10bdfe9.

**How it showed.** Two verifiers were each paused for 15 ms in two probes. Their clocks stood still, and then caught up within 150 ms. The coordinators were under 1 ms away and saw nothing. A trip of 37 ms was signed as 23, and an outsider was CONFIRMED.

**Cause.** A loss shows only if a call is answered while it lasts.

**Fix.** On x86-64 a verifier reads the cycle counter with its clocks, and adds to a trip any time by which that counter outran the raw clock. Nothing is taken off, so a wrong counter can only lengthen a trip.
It uses the counter only if Linux offers it as a clock source, which says that the cores' counters are in step.

**What is left.** The counter helps only if the kernel's clocks are made from something else, such as `kvm-clock`. Where the clock source is `tsc`, and on other processors, a clock stands still only because the counter does.
The tester's harness stops the clocks and not the counter, so its script shows the first case alone. No real hypervisor was tried. [The second case has no cure that we could afford](../clocks-that-lose-time.md), and is an open bug inside the fault model.

**Cost.** A reading of the clocks takes about 0.7 µs with or without it. 1.5 million readings on four busy cores showed no false pause. After a move to a machine with a faster counter, trips are too long for about 4 s.

**Tests.** `TestClocksThatStandStillShortenNoTripWhileTheCycleCounterRuns` in `internal/verifier`. `TestKnownPausesThatStopTheCycleCounterTooShortenATrip` is expected to fail.
The tester's script held twice, but once at least because a busy machine slowed its catching up until a call saw the loss. Its copy in `lab/repro/gaps` catches up at once:

| Program | Outsider CONFIRMED | The two trips |
|---|---|---|
| 0.8.0 | 6 of 8 | 23 ms |
| With the coordinators' new rules | 4 of 8 | 23 ms |
| With the counter too | 0 of 8 | 37 to 39 ms |
