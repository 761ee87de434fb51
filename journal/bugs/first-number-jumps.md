# A new cluster's first `seq` could be about 1.8e15

**Found by** a developer (a model), in one of about 30 drills on a starved machine. **Fixed** by a tester (a model). No verdict was wrong or lost, but the outside check failed for it.

The founder began an epoch in term 2. The lead then ended, and began again in term 4 with a second epoch, [whose numbers jump](../jumping-numbers.md).

**Cause.** A founder that has yet to catch up counted as one that may have started on an old disk. We expected that to make a majority only in a rare race, but it did in all of 160 simulated foundings.
The doubt usually comes before the first epoch, which settles it. With 30% of messages late, it came afterwards in 2 of 150 foundings of three replicas, and 5 of 150 of five.

| Option | Result |
|---|---|
| Do not jump in a log that has no verdict | Trusts the disk: a rollback to before the first verdict would sign number 1 again. Not built |
| Take a founder that has never applied an entry for whole | Trusts its credentials folder, which goes back with its machine. Not built |
| The founder waits for the others to settle, or tells them who was there | A slower founding, or a new message. Not built |
| **Make the cluster's id the sum of the founders' runs** | Built |

A run is a random number that a replica draws at each start, and keeps only in memory. If the runs that answer a round add up to the id, no voter has restarted since the founding, so none has lost anything. No format changes.

**Tests.** `TestAFoundersLateRoundDoesNotEndTheFirstEpoch` scripts the race, and failed before. `TestRandomFoundingsAreNotDoubted` is seeded. `TestMachinesPutBackToBeforeTheFoundingAreDoubted` guards the other side.

**One restart during the founding** still made the numbers jump, since the runs no longer added up. Answers now list the founding runs, which the id vouches for, so each that still runs counts as whole.
`TestARestartDuringTheFoundingKeepsTheFirstNumbers` failed before. If most founders restart, the numbers jump as they must.
