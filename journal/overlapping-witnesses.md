# Only one history serves

## The problem

The replicas that a force or a restore gave up [could resume and serve](bugs/given-up-replica-beside-an-old-disk.md). The runbook said to switch them off, which nobody can do to a machine that is out of reach.

## Which side may serve

| Option | Result |
|---|---|
| A start waits for suspended replicas again, as in 0.7.0 | A ledger could not restart beside a dead replica. Not built |
| Over half of the verifiers | A trial made the script hold. Two such sets can share only one verifier, and that one may lie |
| A large quorum for a new history, and a majority for other starts | It would keep three of five for a plain restart. But a coordinator that restarts cannot tell whether it has already told a quorum of its history, so it needs more state. Not built |
| **One quorum for all, of which any two share two verifiers** | Built: 3 of 4, 4 of 5, 4 of 6, 5 of 7, 51 of 100 |

Reading is not enough, since verifiers can change sides. A coordinator that starts already left its mark with them before it served. One that runs through a force or a restore now does so too.

## Two that start together

Each side read the marks and then left its own, so two that started in the same second both read nothing. In the simulation both served in four runs of eight.
Verifiers also wrote marks to disk only every 0.6 s, or 2.4 s while they rest, so a power cut of a quorum lost a history's first mark. And two coordinators of one side could each take the other's word, and leave no mark at all.

| Option | Result |
|---|---|
| Call the roll twice more after leaving the mark | A verifier passes on only marks that have stopped changing, so a side that serves could hide. It does nothing for the power cut. Not built |
| Have the verifier sync before it answers the roll call | A slow disk would delay its beats, and an answer by datagram would end the wait. Not built |
| **A receipt of its own: the verifier syncs the mark, and sends all the marks that it then has** | Built, from cluster version 5. Whichever mark reaches an honest verifier second comes back with the first |

A coordinator that runs through a force or a restore then checks in with the ledger before it lets a held reply go. One that has yet to leave its mark vouches for no other.
If the marks cross, both sides stop, and the operator restores the one to keep.

The tests are `TestOfTwoHistoriesThatStartTogetherAtMostOneServes`, `TestVerifiersThatLosePowerAtOnceForgetNoHistoryThatHasServed` and `TestACoordinatorVouchesForNoOtherUntilTheVerifiersHaveItsMark`.

## What a history may replace

A history honoured every mark of an earlier one. So a restore that had never served replaced a ledger that had gone on after it.

| Option | Result |
|---|---|
| The command records the last mark that it gives up | A coordinator that was off then would stop the ledger when it returns, for a loss that was accepted. Not built |
| Compare terms or epochs | The old ledger may have had later ones before the command too. Not built |
| **Compare the mark's time with the history's number, which is its time** | Built, with 2 s for clocks that differ |

A slow clock at a restore can cause a false stop. The way out is the usual one, a second restore, which goes past the time of the mark that was lacked whatever its clock says. A force does the same with the marks that it has heard.
The archive's fence keeps the old rule, since an operator rules on its objects with `take-archive`.

## The cost

A coordinator that starts with no other serving needs one more verifier than before. With five, two may not be down, but no check could be confirmed then either. With seven, three may not be.
The first verdict after a force or a restore waits up to 100 ms and a round trip to the verifiers, with a sync on each.
A verifier that cannot write its marks no longer counts towards that quorum. `status` names it.

## What is left

In each of these both sides can serve. None loses a verdict unasked: the new ledger stops when it is shown the old one's mark.

- Most of the old replicas [never stopped running](bugs/running-replica-resumes-a-forced-history.md), or a coordinator runs `--without-witness`.
- The two ledgers count different verifiers, by two or more. A ledger leaves out those that have never checked in, and an old backup lacks later ones. With one left out, three of the other four will do, which is safe unless the other side runs `--without-witness`.
  The adapted script does that, on a cluster that is seconds old. It broke in one run of seven, and in three of seven on a busy machine. The old side's log then lacked the start of one verifier that had been beating. In the runs that held it had all five, or too few to leave any out.
  So the first check-in of a new cluster now records every verifier that beats. One that is added later is still left out for up to 3 s.
  A verifier that the old side has never heard of running has no fix. That side's disks and the three verifiers that it reaches are just those of a cluster with one verifier that was never installed and one that is dead, which must start. The other side has been told to ask nobody.
- A coordinator of the old side kept running, and its replicas return in the same second as the new side starts. It reads the marks after its absence, but asks for no receipts, since every failover of over a second would wait for those.
- The cluster version is 4.

A restore on a clock that is ahead gives up, unasked, what the old ledger returns until that time has come.
