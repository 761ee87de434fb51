# A host can withhold slots during an outage

**Open.** **Found by** a reviewer (a model), [by reading](../review-watch.md).

**How it shows.** A host gets a slot's challenge just before the ledger stops or its region loses its verifiers, sees that it is unlucky, and submits nothing. The slot is excused.

**Why there is no fix.** An honest agent that submits at that moment leaves nothing durable either: the ledger saves nothing, and the coordinator that heard it may restart. Any rule that counts the one as missed blames the other.
The host gets no confirmed time and no counted slot for it, and cannot bring such an outage about.

**Test.** `TestKnownASlotThatIsWithheldInAnOutageIsNotMissed` is expected to fail.
