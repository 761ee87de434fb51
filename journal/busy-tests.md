# Tests on a busy machine

Tests that passed alone failed on two cores beside busy loops, and in a whole run of `.ci/run`. Three of the causes were in the product.
All figures are from a shared machine of 32 cores, with load averages of 30 to 300.

## Causes

| Test | Cause | Change |
|---|---|---|
| `TestVerifiersThatProversCannotUseAreNamedAndNotPicked` | **The product.** A verifier that was too busy to report passed its test, which cleared the finding that it was behind a forwarder. | The finding stands until a report names another address. |
| `TestFullDisksStopOnlyWrites` | **The product.** A backup failed if no replica said how it was within 500 ms. | It asks again, and waits 6 s. |
| `TestAForceDoesNotTakeADamagedListForAnEmptyOne` | **The product.** A force refused a named replica that needed over 500 ms, if another had answered in time. | The same. |
| `TestForceRecovery` | A save with no deadline now ends after 5 s, which is about as long as the test's outage. | The tests' load waits 30 s. |
| `TestRunRecordsWhatTheClusterSaid`, and the tests of returning browsers and second looks | Stalled verifiers rightly measured nothing during a load of one second. | Short loads are repeated for up to a minute. |
| `TestWhatTimingCannotProve` | A late answer or a stall spoiled a check that should confirm. | A check is repeated if a report is over 25 km late or is discarded, whatever its outcome. |
| `TestHandshakesAreLoadAndTheExcessIsRefused` | Its 300 clients kept the verifier from a core, which is a stall and not load. It failed 5 of 8 times. | The clients send one recorded hello, and it passed 6 of 6. Spinning in place of the handshake's sleep was tried first, and failed 6 of 6. |
| The forwarder's test at two coordinators | The coordinators found the forwarder before any check was spoiled by it. | Either order passes. |
| `TestLeadLeavesAFarReplicaOnceItIsNotPreferred` | Links remembered the round trip from before the delay for about 20 of its 30 s. | The replica is far from the start. |
| The survey's test | It required the witness to be Warsaw, but Milan can be the faster. | Either passes. |

`TestFirstVerdictWins` and the test of a damaged pack each passed 60 of 60 times on two cores beside three busy loops.
`regioncheck_verdicts_total` now counts a verdict whose first answer was lost, since the client takes a saved verdict with its own body for its own.
It still misses one that the ledger saves but does not acknowledge within 5 s.

`TestSmoke` and `TestShortFaults` keep their limits. They require 90% of provable checks to be confirmed, and can fail if other programs take their cores.
Tests that expect a command to succeed at once also still fail if a coordinator cannot reach the ledger for seconds. Four did so in one run.

## The cost of `make test`

With an empty build cache, over half of the CPU time went to the compiler and the linker.
On two cores that other programs also used, it now passed in 8 min 33 s and 862 CPU seconds with a full cache.
An empty cache adds about three minutes there. It was not timed on a quiet machine.

| Option | CPU seconds saved, of about 1,600 | Choice |
|---|---|---|
| Leave the OpenAPI validator to `make test-api` | About 290 | Taken. `.ci/run` runs it. |
| Compile the validator with `-N -c=1` and `GOGC=400` | 70 | Not enough. |
| `GOGC=400` for the build | 40 | Taken. |
| Four packages at once on two cores, in place of three | None | Not kept. Tests failed in each of three runs. |
| `GOGC=400` for the tests | None in three packages of four | Not taken, since it needs more memory. |

## The race detector

`.ci/race` ignored failed tests. In one run dozens failed. Nearly all were the ledger's, with 32 clusters at once beside the planted bugs.
With six at once they all passed, so the step now fails for any failed test or broken promise. The script says what it leaves out.
