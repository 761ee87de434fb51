# Slots that a cut-off coordinator swallowed count as missed

**Open.**

**Found by** the tester of watched servers, a model, on real processes at 217042ec.

**How it shows.** Two of three coordinators lose the ledger, and restart. Honest servers with intervals of 5 s miss slots, and no outage is listed.

**Cause.** An ask can wait for a whole slot at such a coordinator, and nothing durable records that.

**What is left to try.** No fix has been tried. Refuse within a second, so that the agent can ask another coordinator.

**Test.** `TestKnownASlotThatACutOffCoordinatorSwallowedIsNotExcused` in `internal/worker/watch/serving` is expected to fail.
