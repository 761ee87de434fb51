# Tests that had been weakened since 0.5.1

A reviewer (a model) found eight.

| Test | Now |
|---|---|
| The upgrade's drill no longer looked at the customer's changes after its restore | It does again. Only enrolments from after the backup are excused. The drill is also played from 0.6.0 |
| `TestSlowDisksElectALeaderAtTheFirstTry` had lost its limit of time | It has one again, of four writes and 50 ms. The first, of under four writes, never passed: it measured 4.51 s when it was written, and 2.816 s once the election was mended, for a limit of 2.8. Four writes are synced in turn |
| The drills `archive` and `mixed` were given more cores | They keep them until [the bug](bugs/lookups-behind-polite-work.md) is fixed. It has a case, and is fixed in part |
| Drills with cuts were given a fourth core | They keep it. Why an emptied replica never caught up is still not known |
| The test of cells had an easier flood | It plays both, since [the fix](bugs/flood-holds-reports.md) |
| `lab/check/history` only counted jumps of numbers | Each needs its own outage, at its place |
| A host withholds one slot in three, and not four; the case of withholding in an outage | By reading, one in four was flagged only because a refusal also excused the clean slots after it, which then took no point off. It now scores as it does with no refusal, which is the most that the score allows, and every such slot is signed as missed. `TestAHostThatWithholdsOneSlotInFourGainsNothingByARefusal` requires both. The outage is [open](bugs/slots-withheld-in-an-outage.md), with a test that is expected to fail |
| Placement is tested only in fake time | Still so. On starved cores [a preferred replica does not get the lead](bugs/placement-on-starved-cores.md), and no test shows that |
| The repeats in `beside_linux_test.go` | They stay. Only [a stall](stalls-in-tests.md) is repeated, it excuses no pass, and the count of verdicts is exact. The map is still slowed three times more than it was |

## Checks that followed a changed rule

Second readers (models) found these looser.

| Check | Change |
|---|---|
| The drill `retention` | Its days pass on both clocks, since a leap of the wall clocks no longer expires anything. Only the tests of `internal/worker/removal` play such a leap |
| The drills' `restore` and `recover` | They may also ask for `--accept-loss` if they are not given the ledger's archive. The drill `archive` failed on that new refusal. No drill requires it |
| `TestARestoredLedgerServesNobodyUntilItHasTheArchivesErasuresAndRevocations` | Its last restart no longer has to serve while the bucket is down, since a new epoch now waits for the archive |
| The drills' `take-archive` | It is always given `--accept-loss`, so only `.ci/runbooks faults` would notice a false report that the archive has more. `.ci/run` has played that since 0.8.0 |
| A rehearsal's erasure in the drill `archive` | It must now fail, and still hide its subject. Any error passes, and so does a wait of 6 s |
| The model of recovery | The product's design need not end a power cut beside an absent replica, nor restarts in turn while a zone is away. The largest searches with no twin, force or change of members are still of 0.6.0's design |
| `.ci/upgrade` | It begins at 0.5.1. Only the drill `upgrade` begins at 0.6.0 |
