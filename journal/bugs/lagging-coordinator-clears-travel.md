# A forced rotation of the signing key could clear impossible travel

**Found by** a tester of the clients (a model) by reading, and shown on real processes by a second reader (a model).

**How it showed.** One coordinator lost the ledger, and the signing key was rotated with `--force` through another. The first then gave `bad_previous` for a verdict of the new key. Sessions take that for a revocation, and ask again without the previous verdict.

**Cause.** A coordinator trusts its catalog for 5 s, and changes of the shared keys [waited for nobody](cut-off-coordinator-old-terms.md). So a key that it had not heard of passed for one that was revoked.

**Fix.** The shared keys are terms. A key's endorsement is answered only once every coordinator has it or is out of its lease, and the key is put to use after that.
A coordinator whose keys are a moment behind its own catalog gives `unavailable` for a key that it does not know.

The verdict's date could not tell the two cases apart, since an old verdict that is read again is signed with the new key.

**Cost.** While a coordinator is down, each change of the shared keys takes 5.6 s to be answered, and a forced rotation is three of them.

**A paused coordinator.** One whose [clock stood still](paused-machine-keeps-its-lease.md) through the rotation woke with its lease, and could still give that answer (a second reader, a model, by reading).
So `bad_previous` no longer rests on a lease. It is given only once the catalog has been read from the ledger since the ask came, and the keys have caught up with that. Such an ask waits for one read, which asks that come together share.

**Tests.** "the signing key" in `TestOnceAChangeIsAnsweredNoCoordinatorIssuesAChallengeWithoutIt`, `TestThePreviousVerdictMustBeTheSubjectsOwn` and `TestACoordinatorThatSleptThroughARotationDoesNotClearTravel`.
`lab/repro/gaps/paused-machine-clears-travel.sh` showed the pause on real processes, and held in seven runs after the fix. It is a race: in five of those, another refusal came first.
