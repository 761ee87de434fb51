# A coordinator's return clears flags and deletes incidents

**Open.**

**Found by** the tester of watched servers, a model, on real processes at 217042ec.

**How it shows.** One coordinator is cut off from the ledger for a minute while another serves every check. On its return the whole minute becomes an outage. Servers that stopped or moved in it lose their flags and incidents.

**Cause.** A failure to serve an agent is noted with a start and no end. One that is saved late opens an outage that lasts until then.

**What is left to try.** No fix has been tried. Save a late failure as a closed span that ends at its last refusal.

**Test.** `TestKnownAReturningCoordinatorMakesItsAbsenceAnOutage` in `internal/worker/watch/serving` is expected to fail.
