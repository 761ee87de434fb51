# An erased place returned to the log through `previous`

**Found by** an independent tester (a model) of the clients, on a cluster.

**How it showed.** A subject was erased, and signed in again. The tenant had stored their last token, as the manual says. The new verdict's `travel.from` had the erased verdict's challenge, time and exact position.

**Cause.** An ask checked only the token's signature.

**Fix.** An erasure also leaves an entry in every coordinator's catalog for a day, which is longer than any origin counts. An ask whose previous verdict it covers has no origin.

That left four ways back. A developer (a model) closed three later:

| Way | Fix |
|---|---|
| A check that was open during the erasure | Its submission gets `challenge_expired`. The ledger refuses a save of the subject that was judged without the erasure, so a coordinator that is behind changes nothing. |
| A verdict that was saved while the erasure counted, above its last number | Open. A second erasure took it, but [also took held and later verdicts](held-verdicts-erased.md), and was removed. |
| A restore that lost the erasure, or the verdict | The ledger writes the entry whenever it applies a lost erasure, and an erasure that finds no verdict leaves one too. |
| Over 100,000 erasures in a day | The limit is gone. Replicas already keep more of each erasure in memory. |

The first needs cluster version 3.

**Wrong guess.** That the open check could be saved without its origin. The challenge's id covers the origin, and the reports sign the id.

**Cost.** A hash and a look-up in each ask that has a previous verdict, and in each submission that has an origin. A replica hashes a subject only for a save that an erasure has overtaken.

**What is left.** Until a late list brings a lost erasure, the ledger knows nothing of it. A check in that time keeps its origin.
So does a verdict that is saved between an erasure's reading of the head and its commit: `TestKnownAVerdictThatOvertakesAnErasureKeepsAnErasedPlace`. A fix needs the ledger to choose the erasure's last number as it applies it.

**Tests.** `TestAnErasedVerdictIsNoOriginOfTravel`, `TestACheckThatIsOpenDuringAnErasureSavesNoErasedPlace`, `TestASaveThatWasJudgedBeforeItsSubjectsErasureIsRefused`,
`TestAnErasedVerdictIsNoOriginOfTravelAfterARestore` and `TestCoordinatorsKnowOfEveryErasureOfABusyDay`.
