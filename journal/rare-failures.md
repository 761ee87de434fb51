# Rare failures in CI

Each was found in a run of CI on a busy machine, or by running many copies of a test on one core. [An earlier file](busy-tests.md) and [a later one](stalls-in-tests.md) have more.

| Test | Cause | Change |
|---|---|---|
| `TestEveryCoordinatorFindsAForwarderOnceItSpoilsACheckAtOne` | **The product**, probably. A stall voids a coordinator's test of a doubted verifier, and the next came a round of 4 s later. With 12 copies on a core, 48 runs took up to 18.4 s of the 20 allowed. None failed, so the failure itself was not seen. | A void test is repeated at once. Runs that took over 10 s fell from 7 of 48 to none, and the longest to 7.7 s. |
| `TestReadsLeaveAFullLinkToSaves`, under the race detector | Its cores were full before its link was. | It runs in fake time and on real sockets. Under the detector, the second has cores of its own. [The product's weakness](bugs/full-link-on-starved-cores.md) is still open. |
| The tests of the lead's placement | Pings waited for a core, which looks like distance. | Fake time |
| `TestOldLedgerThatReturnsAfterARestoreIsNotFollowed`, under the detector | On starved cores all the old replicas had stepped down before the client asked, so it was told of no leader, and not of a rollback. | Fake time |
| The tests of rotations, members and plans | [A stalled coordinator answers retry-later](bugs/rotation-test-on-starved-cores.md). | Fake time |
| `TestABackupIsTakenFromReplicasThatAreSlowToSayHowTheyAre` | For seven minutes, a fault of the new network in memory: a read returned one write, and the relay delays each read. | A read returns all that has arrived. |
| The planted bugs of `internal/released` | Its tests took turns at fixed addresses across the machine, and the wait counted against their three minutes. | A network namespace for each |
| `TestARepeatThatJoinsASaveSeesAnErasureThatCameFirst` | It closed the queue while its first submission might still need it. | It waits for that one. |
| The planted bug that accepts Multipath TCP | On a kernel that has it off, its test is skipped, so the bug survived. | A second test looks at the listener's settings. The first still runs where it can. |
| `TestRandomHistoriesOfTheWholeServiceStayWithinTheModel`, under the detector | A client's connection closed itself after its test, while that put the random source back. | The rig closes its clients first. It failed 1 of 5 runs before, and none of 29 after. |
| The drill `rush` | **The product**, and [still open](bugs/start-in-a-rush.md). It fails about one run in six. | None |
| `TestARealServer` | [Two SeaweedFS servers met in `/tmp`](ci-time.md#lanes). | Ports of their own |

A test in fake time computes without a pause, so it lowers its own priority. Otherwise it would starve the tests in real time beside it.

## Drills on a starved host

On a host that took a fifth to over half of the cores' time, nine drills failed in one run. Most lacked some kind of audit read: the worker has a low priority, so its reads go unanswered first.
Four of them, `deleted`, `catalog`, `disks` and `force`, passed unchanged when the host was quieter. `links` failed again, and an emptied replica never caught up in it.
With no time stolen, that drill keeps three cores 80% busy, as it did before, and the relay of datagrams has raised the lab's own part from 0.7 to 0.9 of a core. A drill with relays now gets a fourth core. No limit or workload changed.

On a quiet host, with that core, `links`, `mixed` and `archive` each passed. With three cores and a busy host, `links` had failed at 7bf409d5 too.
