# Tests that took a stall for a failure

A developer (a model) ran the tests that use real time, and stopped all of their processes, or a random quarter, for 0.3 to 0.9 s every 1.5 to 6 s on average.
The nodes have process groups of their own, so to stop only the test's group shows little.

| Test | Cause | Change |
|---|---|---|
| `TestTheConsoleAndThePicturesOnARealCluster` | A check with no hint looks again after a stall, which saves a second verdict. With verifiers paused on purpose there were 12 in each of three runs, and the test expected 11. | It counts second looks. |
| `TestACheckFromRequestToAudit`, `TestZonesRechecksAndTravelFromUploadToVerify` | The command checks once more after `too_few_verifiers`, so the log was longer than expected. | They count the verdicts of a stalled try. |
| `TestAMovedServerIsRejectedByVerifiersThatItsCheckDidNotUse` | A stall spoiled its only check. | A new server is checked. |
| `TestOnARunningCluster`, `TestAnOperatorWeighsADrainAndPlansAnAddition` | A coordinator says retry-later after its own stall, also to the items of a batch. | That refusal is asked again. |
| `TestAnEditedPlanIsAppliedAndStatusSaysWhichZonesCanBeLost` | The command waited out that refusal and succeeded. The harness saw the words, and ran it again. | It ignores what a command has waited out. |

Other tests and the demo had the same steps, and got the same changes, though they were not seen to fail.

## What excuses a step

- A refusal is asked again, three times at most, if it is that of the grace period, or `no_coverage` within 2 s of a verifier's loss.
- A check is tried up to ten times if it is INCONCLUSIVE, and a report is `paused` or `down` or a core stalled. No other outcome is passed over.
- A stalled core is seen by a thread of the test that sleeps on it. No node is asked.
- The test of the worker makes its fault again with each try, so a stall that the fault always causes still fails it.
- `TestSmoke` and `TestShortFaults` require 90% confirmed of the checks that no stalled core spoiled, and half of all. On a machine that stalls, this passes runs that failed before. The second judges only two seconds, so a stall of 0.2 s could fail it.

Five bugs were planted, and each failed a changed test: a verdict counted twice, every report void, every ask refused as after a stall, verifiers that claim a stall each second, and a hung worker that is left so.

## What can still fail

- A stall of one process, and not of its core, can leave a report `missing`. That is not excused, since a fault of the prover looks the same. It failed the test of zones once.
- `TestAProofOfDataOnARunningCluster` gives the agent three tries. It failed with a stall every 1.5 s.
- `TestSmoke` and `TestARunWithChoresIsCheckedAsItGoes` failed on four cores that six other clusters and a drill also used.
- A stall of a second within the last two of `TestShortFaults` leaves under half confirmed.

Each package ran only one to five times in this way, and none under the race detector.
