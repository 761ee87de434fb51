# Noise cleared a slow clock

**Found by** a review of the journal.

**How it showed.** In simulation, 300 ms of jitter cleared a clock that was 0.3% slow.

**Cause.** Three steady windows cleared it, however noisy.

**Fix.** The lag must also stay under its limit by more than noise explains.

**Cost.** A fixed clock on a noisy path returns after minutes.

**Test.** `TestNoiseDoesNotClearASlowClock`, a simulation.
