# A second reading of cells and the on-call tools

By a tester (a model) who wrote none of them. Each fault was found by reading the code behind a promise.

## Fixed

The first four tests failed before their fixes. The next two test functions that came with the fix.

| Fault | Fix | Test |
|---|---|---|
| **A stolen cell could get CONFIRMED in another, with no machine in the region** | Below | `TestOneCellCannotOrderAVerifierToPassAnothersCheck` |
| A join token admitted a node after the key that made it had expired | It ends with the key | `TestAJoinTokenEndsWithTheKeyThatMadeIt` |
| A roll restarted and undrained a verifier that somebody had drained since the plan | It is skipped. A roll that skips any now exits with 3: before, one that skipped all succeeded | `TestARollLeavesAnotherOperatorsDrainAlone` |
| `nodes wait` failed on a healthy spare, which `status` leaves out | It also reads the list of nodes | `TestWaitingForASpare` |
| A coordinator that does not hear a verifier, or is of 0.5.1, tells no run. Another's answer then passed for a restart, and a cell of 0.5.1 stopped every roll | Only runs that were told are compared, and at least one cell must tell one | `TestAnotherCoordinatorsAnswerIsNoRestart`, and one real roll beside a cell of 0.5.1 |
| A roll accepted any drop in a tenant's own region, even to nobody confirmed | That verifier is left | `TestNoWaveLeavesARegionConfirmingNobody` |
| Given a plan of cells, the chart had no node to install, and no error | The value `cell` | `.ci/chart` |

The image had no `/tmp`, which the commands on backups use. CI's Kubernetes tools were not pinned.

### The order

A survey's order has a verifier act as a prover, with any id and pass. So the thief of one cell could ask another for a challenge on the verifier's key, order that exchange, and submit the reports.

| Option | Result |
|---|---|
| The verifier checks that the report is its own cell's | It knows no peer's key, but from the cell that lies. |
| The order's answers are signed in another form | It changes the packets, and the timer must know which passes are a survey's. |
| **A survey's id has the time 0, and a verifier obeys no other** | Taken. A check's id begins with its time. |

The surveys of 0.5.1 have random ids, so a cell is held to this only from cluster version 2, which a node never leaves.

## The changes to checks

**The flood's model became easier, and the test is not as strict as it first was.** The first model was rebuilt from its description.

| Checks a second | A refusal costs | Flood | Runs in which another cell missed a check |
|---|---|---|---|
| 500 | 1/4 | 4 s | 1 of 2, with 2 checks of 227 |
| 500 | 1/15 | 4 s | 0 of 4 |
| 2,000, as in CI | 1/15 | 1 s | 0 of 6 |

These few runs point to the cost of a refusal. In the first row, hellos alone take three quarters of the verifier. The manual says that raw traffic is not divided, and a fifteenth is the older test's figure.
So the test fits the promise as it is written, and shows nothing about a flood that is far over three times the capacity.

**`.ci/upgrade` is as strict.** It still requires the refusal of `node.json`. The old marks only let 0.5.1 get as far as the refusal that the step is for.

**The line that no admin key can expire** was rightly replaced: its purpose, that no clock locks the operator out, is what the new test asserts.

## Held

- Every pick goes through the tenant's narrowed plan, and a change of a verifier's country makes a new fleet. Read, not tested again.
- No way was found to shorten another cell's round trip, or to mix marks.
- Every route that reads the log of verdicts needs a tenant, and so writes the entry. An admin can instead make itself a tenant's key, which is in the same log.
- Usage counts an erased verdict, and goes back with a restore. A closure outlasts the restore (`TestUsageAndAClosureOutlastAnErasureAndARestore`).

## Limits, from reading only

- Countries and a closure share the tenant's entry, and are not listed by their meaning as retention is. If a recovery loses them, and the tenant is edited before a late list arrives, they may stay lost.
- Usage lacks verdicts that expired before they were first counted, dates them by the ledger's clock even if that was wrong, and cannot count past a pack that it cannot read.
- A drain key can waive the test of confirmed shares, as a roll does. It cannot waive that of coverage.
- A drain that another operator makes during a verifier's own wave is undone with the roll's.

## Afterwards

The first cure for a stolen cell's orders took ids dated 0, and so had to wait for version 2. The rule is now that a survey's id is dated after 2109. It holds at version 1 too, where it costs one survey exchange in 64.
