# A host's refusals kept its stopped servers from a flag

**Found by** a reviewer (a model), [by reading](../review-watch.md).

**How it showed.** A tenant that exceeded its share had an agent refused in each 0.8 of an interval. No server in that region then turned `silent`, and slow checks were ignored.

**Cause.** A refusal was recorded as an outage of its region.

**Fix.** From cluster version 3 it is saved with its server's name, and excuses only that one's silence and slot. Rows are filled before another is begun, or one refusal a second would use them up in 17 minutes.

**A fault of the first fix,** found by reading it again. A server with data and long slots is refused only around each moment, and was `silent` in between. Other servers' refusals had hidden that.
It now has an interval after each refusal of its own, as `TestAServerWhoseEverySlotIsRefusedIsNotSilentBetweenThem` shows.

**Open.** Beyond 200,000 kept refusals, or 4,000 a second at one coordinator, names are dropped and the region is excused, since honest servers would otherwise be blamed.
`TestKnownAFloodOfRefusalsExcusesEveryServer` is expected to fail.

**Tests.** `TestRefusalsOfOneServerHideNeitherItsSlownessNorAnothersSilence` and `TestRefusalsOfOneServerNeverComeToExcuseTheOthers`.
