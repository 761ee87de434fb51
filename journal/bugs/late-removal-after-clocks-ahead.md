# A late erasure or expiry took verdicts that were saved after a restore

**Found by** an independent tester (a model) of [jumping numbers](../jumping-numbers.md), by reading.

**How it showed.** Most replicas started while all clocks were ahead, so numbers jumped into the future. A restore went back to before that, and gave lower ones.
A removal with the lost numbers then came on a late list, and took the new verdicts. An erasure also took its subject's later ones.

**Cause.** A removal was placed by its numbers alone, and those are ordered between histories only while clocks are right.

**Fix.** From cluster version 2 a removal names its history, and a history's first epoch records each tenant's head. A removal from a list ends where the ledger's
first later history begins. It keeps its whole extent for further restores. A server is erased again only as far as the ledger applied its erasure.

An expiry that was cut down used to leave the verdicts with the future numbers in lost packs. It is now treated as [an erasure is](../review-late-lists.md): they leave the files that were moved aside, and a stray pack that has any holds the purge up until `replica stray-packs`. `TestALateExpiryReachesALostHistorysPacks` shows that.

Two more ways were found by reading, and then shown in tests by a developer (a model):

| What went wrong | Fix |
|---|---|
| A restored ledger dropped an erasure from the archive's list if its numbers were above the ledger's own, so the verdicts were served again | An earlier history's erasure is taken, and cut down as any other |
| An erasure that was dated ahead removed a server that had been enrolled under the same name after the restore | An enrolment is also spared if it is dated after every date that the log had reached at the restore |

**Wrong guess.** That a list which is applied before the first epoch, and so is not cut down, would take later verdicts. Their numbers then jump above it.

**Not chosen.** These were reasoned through, and not built.

| Option | Why not |
|---|---|
| Jump by chance alone | After a rollback that nobody notices, the lost numbers could be the higher ones even with right clocks |
| End a removal at the history's floor | A backup can hold verdicts from after the jump, which would come back |
| Go by the removal's date | That was wrong too. It stays for expiries that the order of histories cannot place |

**Limits,** by reading. Each needs such a jump or a wrong clock at a restore, and then a recovery that loses it.

- Histories are still ordered by the clocks of the machines that began them.
- A running ledger takes no expiry with such numbers from the archive's list, and its next expiry makes up for that. Nor does one at cluster version 1 take such an erasure.
- Dates still decide for a server that got its key before cluster version 4, and after a rollback that was accepted with no new history. The expected failures in `watch/erased_again_known_test.go` show the first.

**Servers go by histories since 0.8.0.** If the backup itself had dates from clocks that were ahead, those decided which enrolments were erased again: an erased one stayed, or one that was enrolled again was removed.
A server now keeps the history in which its name got its key, and a lost erasure covers exactly the keys of its own history and earlier ones. The lost removal that comes before every such erasure had the same fault, which the review had missed, so it names its history too.
The tests are `TestAServerThatWasEnrolledWhileClocksWereAheadIsErasedAgain`, `TestAServerThatIsEnrolledAgainOnceClocksArePutRightStays` and `TestARemovalThatWasDatedAheadTakesNoServerFromAfterTheRestore`.

**Tests.** `TestALateRemovalCoversNoVerdictOfALaterHistory`, `TestALateRemovalCoversTheVerdictsOfItsOwnHistory`, `TestRemovalsNameTheHistoryOfTheirNumbers`,
`TestAnErasureWithNumbersFromClocksThatWereAheadOutlastsARestore`, `TestAnErasureThatWasDatedAheadTakesNoServerFromAfterTheRestore` and `TestAServerIsErasedAgainOnlyAsFarAsTheLedgerAppliedItsErasure`.
