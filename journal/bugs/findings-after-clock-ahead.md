# After a coordinator's clock was ahead, the others ignore its findings

**Found by** an independent tester (a model) of the core. **Fixed.**

**How it showed.** One coordinator's clock was an hour ahead for some seconds. Later another stalled while two verifiers were cut off, asked it, dropped its answer as outdated, and signed CONFIRMED with both counted.

**Cause.** Notes were ordered by their writer's wall clock alone.

**Fix.** A writer's stamps never go back, also past its own notes that verifiers bring after a restart. A note that comes from the writer itself is always the latest.

**Cost.** None.

**Test.** `TestANoteFromTheFutureHidesNoLaterOne`, and the tester's script on a cluster.
