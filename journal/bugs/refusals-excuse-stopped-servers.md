# A host's refusals kept its stopped servers from a flag

**Found by** a reviewer (a model), [by reading](../review-watch.md).

**How it showed.** A tenant that exceeded its share had an agent refused in each 0.8 of an interval. No server in that region then turned `silent`, and slow checks were ignored.

**Cause.** A refusal was recorded as an outage of its region.

**Fix.** From cluster version 3 it is saved with its server's name, and excuses only that one's silence and slot. Rows are filled before another is begun, or one refusal a second would use them up in 17 minutes.

**A fault of the first fix,** found by reading it again. A server with data and long slots is refused only around each moment, and was `silent` in between. Other servers' refusals had hidden that.
It now has an interval after each refusal of its own, as `TestAServerWhoseEverySlotIsRefusedIsNotSilentBetweenThem` shows.

**A flood.** Beyond 200,000 kept refusals, or 4,000 a second at one coordinator, the first fix dropped the names and excused the region.
Those that do not fit one change now wait for the next tick, so a coordinator saves up to 16,000 a second. Those that are too old to keep are joined into four periods for each server, which expire after 11 days.

**Cost.** After such a flood, each refused server has one more entry in the catalog. It is also excused between those of its refusals that were joined. Refusals beyond 16,000 a second wait in memory, and a statement that is signed meanwhile does not have them.

**Tests.** `TestAFloodOfRefusalsExcusesOnlyTheServersThatWereRefused`, `TestRefusalsOfOneServerHideNeitherItsSlownessNorAnothersSilence` and `TestRefusalsOfOneServerNeverComeToExcuseTheOthers`.
