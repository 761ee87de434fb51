# A late message shut out a replica of the current ledger

**Found by** the seeded simulation, at seed 153 of `TestRandomOperations`, which CI does not reach.

**How it showed.** A second force followed a first, and its leader died just after its first commit. A follower that had every entry stopped, and told the operator to empty its data folder.

**Cause.** It had not heard of that commit when a message of the first force's leader arrived. It took its own log for a force that never committed, on a clock that was ahead.

**Fix.** A replica whose log is of a later history than its peer's ignores that peer, and does not give up. It already did so once it had applied such an entry.
Sparing only a replica that has a leader was tried first, and did not help, since this one had none.

**Test.** `TestReturnerFromAForceOnAFastClockStopsNobody`.
