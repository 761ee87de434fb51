# Tests that had been weakened

## Since 0.5.1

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

## Since 0.7.0

A second reader (a model) compared `.ci`, `lab/promises`, `lab/check`, the scenarios and the Makefile with 0.7.0's, and read the tests that moved to fake time or went with the [floor](version-floor.md).
The tests of statements and of consensus were left to other readers.

| Check | Change | Verdict |
|---|---|---|
| The drill `restore` | Two periods required a CONFIRMED from each coordinator, and then only reads from any one | Looser than the new promise, by which a restored ledger gives no verdict from one disk. **Mended:** each coordinator must answer a read. That none gives a verdict while most replicas are down is newly required |
| The drill `force`, and `TestForceBackupAndRestore` | When most replicas stop at once, they expect a stop where they expected service | The promise is withdrawn in the changelog. The stop and the later service are both required |
| The drill `clocks` | Checks need not go on while most verifiers are ahead. Early dates are no longer excused | The first promise is withdrawn, and the second is stricter. No drill gives the excuse `behind` now, though a list of faults that is written by hand still can |
| The drill `deleted` | A file stands in the folder's place while the stop is expected | Stricter, since it then requires service beside the dead replica. A folder that stays absent is no longer played there |
| The drill `upgrade`, `.ci/cells`, and the step `roll` | They begin at 0.7.0, and `roll`, from 0.6.0, is gone. Extracts must always have a manifest | The upgrade from earlier releases is withdrawn. `.ci/upgrade` requires its refusal |
| `.ci/upgrade` | A node that went back must exit and name the version, where `status` had to call it too old. Its last check has a second replica | As strict, for what 0.7.0 does. No real process shows that line of `status` now |
| `rush` | Its link is sized by a measured save, and 1,000 saves come before the stall | As strict, and a run with under fourfold overload now fails |
| The rule for decisions | A CONFIRMED may be `neither`, and `device.excluded` explains a doubt | Follows rule 5. The exclusion is worked out again from the discs |
| `lab/check/recovery` | Deleted | It modelled the coordinators' proof, which is withdrawn. No exhaustive search replaces it: recovery now has only seeded simulations |
| `.ci/archive` | Uploads land within 5 s | The wait is new, so nothing is looser. No real store is tested with the default of 15 minutes |
| The step `archive` | After its restore, the other replicas are started before stray packs are deleted | The test was wrong once a restore kept them. It now also requires the refusal before that |
| `.ci/stamps` | The old cases vouch for the host | As strict, since that was the default. Five new cases do not |
| `make test`, and the order of steps and scenarios | Split into `test-crowded` and `test-quiet`. A scenario is judged in a second process, and the pool has 16 cores for 17 | Every test still runs, and each scenario keeps its cores. One test of a full link now has quiet cores, so it is easier to pass |
| 19 tests of `internal/node`, and one of `client` | Fake time | The assertions are the same. They no longer meet the kernel's sockets, and work takes no time, so the two stops at once are less likely to overlap at every point |
| Tests at cluster versions 1 and 2 | Deleted, or moved to version 3 or 4 | Each deleted one was of a deleted branch. One covered the guard against a finish that joins metros, which a stopped cluster now passes unchecked |

Another second reader (a model) read the changes to the tests of consensus that came with the streams, the chain and the [suspended leader](suspended-leader.md).

| Check | Change | Verdict |
|---|---|---|
| The ambush's check of each recovery | With three replicas, a run that forgot nothing owes no floor or term if another disk is lost while it asks | **Looser, and rightly.** No promise rests on that run's floor. A run that did forget is never excused, and five replicas are checked as before. It also excuses runs whose answers did not straddle the loss, and those are left to the check for lost entries |
| Two scripts of a suspended leader | They hold back its first entry, since it no longer proposes its reinstatement | As strict for the new rule, which forbids more. Their proposals are now refused, so the entry at stake is that first one |
| `TestALeaderWhoseSuspensionIsNotYetCommittedCountsNoEarlierRun` | It also requires that the suspension does not commit | Stricter |
| `TestAnAnswerCarriesWhatSuspensionsDependOn` | One field fewer | The field is deleted |
| The scripts of a half-copied log and of a recovering learner | They block appends by index | As strict. Both still require that the copy has begun and is not whole |
| `TestCatchingUpIsPacedWhileEntriesAreAdded` | The bound is the allowance's growth, where it was a fixed cap | Looser, as the cap is deleted. The bound passes the whole backlog after about 60 of its 80 steps, and is worked out from the product's own constants. It still fails with no pacing |
| `TestAFeederPassesOnOnlyTheLeadersEntries` | Rewritten for standing orders. The old one stays for 0.7.0's | Stricter, by an earlier leader's order |
| The random simulations | Even seeds mix chains, feeders and neither | More is covered, but every seed has a new course. Seed 24 of the forces with five replicas stopped at one commit, and no longer shows that. It ends like [the known stops](bugs/forces-in-a-row-stop-the-ledger.md) |
| `TestRandomOperations` | This reader made a short run play on, up to a full run's 20 seeds, until each kind of event has occurred | Every seed and check stays. Six seeds no longer shut a replica out. [Another reader](#late-fixes) agrees |

A third (a model) read the changes to the tests of [admission](counted-queue.md), [turns](coordinator-turns.md) and the clients, and those to `.ci`, the scenarios and the lab's checks since then.

| Check | Change | Verdict |
|---|---|---|
| `TestOnlyTheTenantWithTooManyChallengesOutIsHeldBack`, and the test of a ledger that slow provers fill | Deleted with the bound of 25,000 | **It hides a loss.** A tenant over its equal share is now [refused for another's unsubmitted challenges](bugs/unsubmitted-hold-others-back.md). That is an expected failure now |
| The bound's other tests, and those of `meter.Total` | Deleted, for six simulated rushes | Stricter: a longest wait of 2 s where p99 could be 15 s, with 95% of the capacity and no check lost |
| `TestChallengesThatAreNeverSubmittedDoNotHoldATenantBackForGood` | Simulated, and it watched 5 s where it had watched 90 | Looser. **Mended:** it watches 97 s |
| `TestOneBurstOfLapsedChallengesExcusesOnlyAsManyAgain` | It checks the count, and not the admitted asks | As strict for the count. No test joins that burst to a refusal |
| The test of an overflow | The budget may stay over the service for three more steps | Looser by 150 ms. A limit must still begin at once |
| `TestMemoryDoesNotGrowWithPastTenants` | It submits its checks | As strict for memory. Without that its asks are now refused, since all tenants' unsubmitted challenges count together |
| Three expected failures of admission | Ordinary tests | One is as strict, and two are stricter |
| Two planted bugs of the bank | The infinite budget is dropped, and the capacity that has passed is replaced | Each mutated code that is deleted |
| The queue's pace | Work may wait 3 ms under load, where it was 1 ms | Looser, by the design's stated cost. No wait at a light load is still required, and now also after a flood. The two other deleted tests were of deleted calls |
| Java's test of an overloaded coordinator | Replaced by a table whose coordinators are full already | Nothing showed that a refusal makes one full. **Mended.** That it is left for as long as it asks is withdrawn |
| Java's tests of silent coordinators and forgotten connections | Rewritten for the new connections | As strict. The bound on handshakes is the same, and the added request keeps the old connections in play. The test passes without it too |
| The lab's count of missed checks | An ask's patience is added to its second | Looser for patient asks alone, which only `tunnels` makes. Its misses cannot be compared with the target |
| The lab's provers | They submit through the backend's client, with its key | As strict, but only unbatched runs and single asks now submit without a key |
| The scenario `rush` | Cut from 6,000 a second on two cores each to 2,200 on one, and from 32 s to 22 | It is new, so nothing was lost. The smaller one asks less of each core, and may not fill the nearest zone |
| `.ci/chart`, `.ci/monitoring`, `lab/check` | The prober and two members are added | Stricter. `lab/promises` is unchanged |

### Carried answers, patience and witnesses

A tester (a model) read every test that those changes edited.

| Check | Change | Verdict |
|---|---|---|
| The lab's liar, and the driver of verifiers | They take an unchecked report for a measured one | As strict. The driver checks both answers itself. No liar of the lab signs bad carried answers |
| Six tests of statements, and their model | A server's first slot is not clean | Stricter on the host. No test asked what becomes of the alert without witnesses, and [it was lost](bugs/late-host-misses-no-slot.md). **Mended** |
| `TestNoVerifierStandsInForOneThatHasFailedByTheSubmission` | Its case with no earlier confirmation is gone | `TestAServerWithNoWitnessesHasNoCleanSlot` is stricter |
| Two tests of a slot's pass | They set `Data` | As strict, since a slot always has data |
| `TestEverFewerChecksMayCarryWhileThereIsNoRoom` | Carrying ends within 6 s, and not 3 | It follows a changed rate, and promises nothing about verdicts |
| `TestCarryingBeginsWithClusterVersion4` | A forged report gets a verdict, and not retry-later | The tester's own change, with [its cause](bugs/forged-report-sheds-coordinators.md). It also requires that a coordinator which is behind counts true reports |
| The others | New columns and fields | As strict |

### Late fixes

Another reader (a model) read the last fixes to slow clocks, consensus, placement, carried reports, witnesses and the archive's list, and the changes to `lab/run` and `.ci`.
It found [a crash](bugs/archive-gives-no-size.md), now fixed, and [a cost on very slow disks](bugs/slow-disks-pass-for-hung.md).

| Check | Change | Verdict |
|---|---|---|
| `TestRandomOperations` | It plays on until each event has occurred | As strict. Seeds are only added, and a violation in any of them fails it |
| The simulated disk | Reading the term of an unwritten entry panics | Stricter |
| `TestASlowClockIsFoundAsSoonThoughItsRouteChanges` | It also runs with roll calls | Stricter |
| `TestCarryingBeginsWithClusterVersion4` | A verdict in place of retry-later | As strict. It requires INCONCLUSIVE under the earlier rule, and its planted bugs guard both sides of the version |
| The model of watched servers | A late first confirmation names witnesses | It follows the code's rule, so it cannot judge that rule. Two direct tests do |
| The planted bug of a lead that rests on a failing disk | A unit test catches it, and not the cluster's | The cluster's test is unchanged. No cluster's test now depends on that guard |
| The planted bug of a starved leader | It turns the whole rescue off, and not the penalty alone | Coarser. The test still requires the move, and now also its heir |
| The lab's lines | They get the cores that small verifiers leave | No limit or count changes. It is the lab's gain, so runs before and after it do not compare |
| The step `carried` | New | It shows that some verdict carried answers, and not that all did |

### The race steps and the page on recovery

A tester (a model) read the changes to `.ci` from e260b199 to f5fb1943, with the runbooks' blocks before and after. It did not run those steps. No limit or assertion is looser, and one case is narrower.

| Check | Change | Verdict |
|---|---|---|
| `.ci/race` | `internal/ledger` has its own step, with no limit of four tests at once | As strict. Both steps are in `.ci/run`, each of the two skips went with its test's package, and the full link still has its step. `.ci/race tests` alone no longer covers that package |
| `disaster`: the coordinators | They are stopped before the dry run of `recover`, where they were killed after it | **Narrower.** The dry run no longer meets running coordinators, which the page now rules out. Their folders are still deleted before the recovery. Newly, each must stop cleanly with no ledger |
| `disaster`: the dry run writes no data | The replicas' data folders must be empty, where they had to be absent | As strict, since the stand-in for `ssh` makes those folders |
| `disaster`: verifiers keep their credentials | `recovered/nodes` must have exactly the replicas and coordinators, where it had to be empty once they were moved | Stricter, since a missing one now fails too |
| `faults`: the force | A dry run and the page's first command are added | As strict. Both end in `\|\| echo`, so neither is checked: nothing here requires that the dry run refuses |
| `faults`: the restore | It follows the page's four steps | As strict. It still has no `--accept-loss`, and compares every verdict. As before, all five replicas keep their credentials, so this step plays no restore with lists missing |

## A planted bug that was caught only by chance

"Early pieces do not go on from an earlier epoch's" was removed from `lab/planted` in ad09951e, which was **weaker**. `TestTheBackupKeepsUpThroughRestartsInARow` caught it in only 19 runs of 60.
Its restarts are 33 s apart and the wait for the archive is 30 s, so a base probably took the links' place. **Mended** by a second reader (a model): in `TestEarlyPiecesGoOnFromThoseOfEarlierRestarts` no wait ends.
It passed 20 times of 20, and failed 20 of 20 with the bug, which is planted again. A second planted bug follows only one link. No test shows that a link admits nothing past its entry.

## A check's quicker path

[A second reader](check-path-second-reading.md) (a model) judged the tests that changed from e260b199 to 83ecd707 in `pki`, `protocol`, `geo`, `verifier`, `confine` and `coordinator`, apart from `admit`.

| Check | Change | Verdict |
|---|---|---|
| Three checks of `Batch.All` | They call `CheckGroups` with one group | As strict. A new test has several groups, and the planted bugs of signatures and carrying are all caught |
| `TestEverFewerChecksMayCarryWhileThereIsNoRoom` | It went with its mechanism | Its successor is as strict about the timer. Neither showed that the result reaches a pass, which `TestPassesAskForSparingOnlyDuringAShortage` now does |
| Five tests of spent passes | They read the new structure | As strict. One also requires an empty index |
| `TestAVerifierCarriesOnlyWhatKeepsItFromFallingBehind`, `TestItWritesTheLibrarysBytes`, `FuzzDecode`, `TestAStallVoidsAReportUnless...` | More cases or fields | Stricter |
| `TestAFrozenChildDiesWithItsParent` | It calls `RunBehind` | As strict. No test requires that an upload's parser is tied too |

## Customers' keys, the parallel fold and the clients

A tester (a model) read the tests in `internal/worker`, `internal/cli`, `evidence`, `client` and `sdk` that changed from e260b199 to cd6308ef. **None is weaker.**
The rig gained a held key and `BenchmarkCompare` a case, and all else is new. The planted bug "All tenants share one account" follows its line.
The tester moved "A customer reads the verdicts from before it had the server" with its code, and nobody else has read that.

## Replication and admission

[A second reader](ledger-second-reading.md) (a model) judged the tests that changed from e260b199 to 31890ccd in `ledger`, `credit` and `admit`, and three earlier commits.

| Check | Change | Verdict |
|---|---|---|
| Tests of `consensus`, `store` and `upkeep` | They name the new parts | As strict. No planted bug was dropped |
| `TestALoadThatJustFitsAVerifierIsSoonServedInFullAfterAHiccup` | The hiccup lasts 500 ms, and not one beat. Refusals must still begin, and end within 1 s of its last beat | As strict. A new test requires that a short one refuses nothing |
| The expected failure of unsubmitted challenges | An ordinary test, with two more cases | As strict on the share, which now also counts the first 5 s. Those need no longer be free of refusals |
| Admission's simulation | A repeat no longer counts towards the ledger's wait | It follows the client, which has its own test |
| `FuzzDecode` | It decodes the short form, and compares the long one with what version 3 is sent | Stricter |
| The coordinator's fake ledger | It says which save is the first, as the real one does | Stricter. It is that reader's own change |
| 0d466efb | A start must take under 3 s, and not 5 | Stricter |
| ce73125c | Tests in fake time count no CPU time | No limit changes. Those tests can no longer show a coordinator that is full by its gauge |
| d31a862e | Nobody is excused from witnessing until four verifiers have checked in | Stricter. With fewer, those that never ran count again, so a start can need `--without-witness` |

## Three tests that failed by chance

Each was traced, and no limit or assertion changed.

| Test | Cause | Change |
|---|---|---|
| `TestAHostThatMovesDataGetsNoCleanStatement…`, under the race detector | One day's server still read the source of randomness that the next day replaced | Each day is a subtest |
| `TestAPreparedConnectionHoldsNoStack…`, about 1 run in 150 on crowded cores | The product's: a connection that was woken for nothing kept its stack | The verifier looks before it reads. 1,800 runs then passed |
| `TestAReplicaThatALateListEnds…`, 5 runs of 108 | It deleted the list of a running replica, which could write it again | The replica stops first. 100 runs then passed |

`TestRandomSuspensions` failed every time with `-short` after 7a9fc2f1, which added a fault and so changed what each seed draws. No promise was broken: one layout's six seeds had three suspensions, and the test wants more than one for every two seeds.
Its cases of operations now play twice as many seeds, the old ones among them, under the same rule.

A second reader (a model) read these four changes, and found no check weaker. It noted that the last changes a failing test's workload, which is allowed only because the new one is as strict.

## The drills that carry answers

The lead developer (a model) read the changes to `lab/promises` from e260b199 to 70d00142. No rule or limit is looser.
But `packed` and `mixed` now run the `alwayscarry` build, and so meet fewer plain reports.

## The last changes before 0.8.0

[A tester](saves-second-reading.md) (a model) judged every change since 70d00142 to existing tests, `lab/planted`, `lab/known` and the scenarios. `.ci`, `lab/promises` and `lab/check` are unchanged.
**No limit or assertion is looser.** The simulation plays or checks fewer cases in two ways, and one test can now be skipped.

| Check | Change | Verdict |
|---|---|---|
| The simulation: a forced replica | It still counts as a lost disk while its log is short and its force has not committed | **Narrower, and rightly.** No other disk is lost or damaged in that time. No check is turned off |
| The simulation: a replaced ledger | A replica that gives up its damaged log counts as a lost disk | **Looser, and rightly for its seed.** It excuses somewhat more than a majority's loss, since that count never falls when a replica catches up, as before. It also follows the product's decision to give up, and not the damage. The ledger that serves is checked as before |
| The simulation's backup | It copies the log after the start | As strict. It mends a panic of the simulation's own |
| The simulation's faults | Times to apply vary | More is covered. It draws no random number, but the chain differs, so even seeds can take a new course |
| `TestAConnectionEndsIfWhatItSendsIsLost` | A least TTL drops the packets, and not a filter | As strict. It still requires the kernel's timeout |
| `TestACutOfADirectLedgerDropsItsPackets` | It runs in a network of its own | As strict where it runs. **It is skipped** on a host that allows neither that nor a filter, where it failed |
| `TestAProbeHasAnEntry…` and its planted bug | Deleted with that probe | Its successor checks the commit, which is stricter. Another tester found half of the new guard untested. **Mended** |
| The coordinator's fake ledgers, `Sift`, the senders of packs, `TestEquallySlowDisksCostNoElection` | New calls, or no longer an expected failure | As strict |
| Planted bugs of the drain, a stall's delay and slow provers' pace | Direct tests catch them, and not the simulated clusters | Those tests are unchanged, but no longer depend on these rules |
| Other planted bugs | They follow their code | As strict |
| `admission-other-seeds.sh` | Two more tests are expected to fail | No regression: of the seeds 1001 to 1024, the same ones fail on 70d00142. But those are 17 for the failover and 16 for the pause, so both tests' limits fit their usual seed, and not most |
| The expected failure of seed 920050 | Added, and deleted with its known issue | The seed still fails, and [is laid to the simulation](bugs/a-voter-waits-after-forces.md). This tester did not check that. It is still open whether its force named the entries that it gave up |
| `TestAPromptRushDoesNotQueue…`, and the lab's cut again | A limit of 1.2 s for 2, and one more assertion | Stricter |
| The ceiling's two expected failures | Ordinary tests, with their fix | As strict, and one plays both orders. Their controls on a steady route are dropped. This is the tester's own change |
| `many-tenants`, `TestSmoke`, `internal/released` | A regulator, metrics, and 0.8.0's formats | Stricter. With a regulator the first host makes no load, so runs before and after differ in layout |

**The two seeds are outside the fault model.** The tester reproduced and traced both on the code that showed them, and agrees with [the first traces](seeds-0.8.0.md#the-two-that-lost-an-entry).
In 48575, a is put back at step 796, and still has only 34 entries when b is put back at step 960. In 49253, a has had one entry since step 232 when b is damaged at step 828, and the replaced replicas run against the runbook.
In each, two disks of three were bad at once, and the third never had the entry.

## Before 0.9.0

| Check | Now | Why |
|---|---|---|
| `TestLosingTheLeadersDataCentreMissesNoCheck` | Restored: 300 ms for every run, as in 0.8.0 | For a time that limit was for the median of five plays, until [its bug](bugs/failover-pause-over-300-ms.md) was fixed |
| `.ci/runbooks faults` | One replica's refused key must stop no revocation, but that replica need not have led | It can no longer be given the lead. The old checks run with every key refused |
| `lab/promises`, and tests that restore an older backup | They give `--accept-loss`, so a false "the ledger went on" passes there. A unit test has that case | `restore` now names that loss |
| The scripts of a replaced history and a paused lease | The old replicas may elect, and a challenge may be issued. Neither may give a verdict | The guards stand at the coordinator's start and at the save |
| A coordinator whose clock turns fast | The report may be in dispute, which gives retry-later | |
| `TestNoRecoveryGivesARightBack` | Its set-up waits 5 s before the backup | A verifier that has yet to check in is no witness, which failed one run in 35 |
| The guard for a leader that commits slowly | It has no planted bug | [A later rule](bugs/slow-disks-pass-for-hung.md#a-new-leader-that-never-commits) covers its test |
| `TestABatchTakesTheTimeOfOneSync` | Version 4 takes two syncs, as before. Version 5 may take three or four | Three was the first guess. A note can wait for the one before it, which failed 5 runs of 200 |
| `TestAParkedSaveIsInTheBacklogUntilItsClientCloses` | Its set-up has 0.7 s of backlog, where it had 0.5 | The save was sent before it could be parked, in 21 runs of 1,500. It now passes all 1,500 |
| `TestKnownARehearsalFindsTooLowACapacityOnThinLinks` | **Deleted.** Its bug is open, with no test | Without the chain it shows in 3 runs of 30, so the test would fail by chance either way |
| `TestAFollowerLeavesAFeederWhoseLinkIsTooThin` | **Looser:** 60 ticks, where it had 30 | It changed when [two branches replaced the chain](chain.md) |
| A feeder that is starved | **It has no test** | Its test was of the chain, and was deleted with it |
| A new leader's first save | It takes one more round trip | It counts the attested commit, which vouchers had hidden. A second reader found its margin as tight as before |
| The planted bug "A follower never catches up while saves are late" | Dropped | A second guard now cures it, so no test fails with it |

### Admission's slack

A second reader (a model) judged the tests that [the slack](slack.md) changed.

| Check | Now | Verdict |
|---|---|---|
| The known test of TCP's opening | It had become an ordinary test, on the seeds 0 and 4 | **The bug was not gone:** five of the first twelve seeds refuse. The known test is restored, and the ordinary one plays all twelve |
| `TestAHerdIsNotRefusedWhileItsBacklogDrainsInTime` | The first twenty seeds, where it had three chosen ones of each trouble | No failover may refuse an ask. **Two draws of stalls and two of dips may refuse up to 3%,** and one of stalls may be late. A known test has those |
| `TestOnlyALeapThatLastsIsALongerRoute` | Waits of 50 and then 202 ms are a route, and were a queue | **Looser, by design.** A queue that grows in four steps is still limited. The excuse [now has a bound](bugs/fall-after-a-silence.md) |
| `internal/ledger/ceiling_test.go` | Admission runs beside the client, and its refusals count too | Stricter in what it counts. **It covers less of the ceiling,** which is off while the leader sets no limit. Only tests of the window play a ceiling under a limit |
| Planted bugs of a rush's threshold, a budget's climb, slow provers' pace and a wandering route | Tests of the bank or the window catch them | **Looser as evidence.** The tests of whole clusters keep their limits, but no longer depend on these rules |
| The planted bug of a route that is never learnt | Deleted with that code | The leader's floor replaces it, and has planted bugs of its own |
| The known tests of a route that leaps to 450 ms, and to 1.2 s | Ordinary, but for the first waits on the second | As strict |
| `TestADelayDoesNotLowerTheBudget…`, `TestAFloodsFirstWait…`, and the causes in `queued_test.go` | The slack is spent first, the bank's own floor is checked too, and `backlog` is expected for `cores` | As strict |
