# An erased place returned to the log through `previous`

**Found by** an independent tester (a model) of the clients, on a cluster.

**How it showed.** A subject was erased, and signed in again. The tenant had stored their last token, as the manual says. The new verdict's `travel.from` had the erased verdict's challenge, time and exact position.

**Cause.** An ask checked only the token's signature.

**Fix.** An erasure also leaves an entry in every coordinator's catalog for a day, which is longer than any origin counts. An ask whose previous verdict it covers has no origin.

That left four ways back, which a developer (a model) closed later:

| Way | Fix |
|---|---|
| A check that was open during the erasure | Its submission gets `challenge_expired`. The ledger refuses a save of the subject that was judged without the erasure, so a coordinator that is behind changes nothing. |
| A verdict that was saved while the erasure counted, above its last number | It is erased too, before the answer. That shows as a second erasure. |
| A restore that lost the erasure, or the verdict | The ledger writes the entry whenever it applies a lost erasure, and an erasure that finds no verdict leaves one too. |
| Over 100,000 erasures in a day | The limit is gone. Replicas already keep more of each erasure in memory. |

The first two need cluster version 3.

**Wrong guess.** That the open check could be saved without its origin. The challenge's id covers the origin, and the reports sign the id.

**Cost.** A hash and a look-up in each ask that has a previous verdict, and in each submission that has an origin. A replica hashes a subject only for a save that an erasure has overtaken. Each erasure reads the log's tail once more.

**What is left.** Until a late list brings a lost erasure, the ledger knows nothing of it. A check in that time keeps its origin.

**Tests.** `TestAnErasedVerdictIsNoOriginOfTravel`, `TestACheckThatIsOpenDuringAnErasureSavesNoErasedPlace`, `TestASaveThatWasJudgedBeforeItsSubjectsErasureIsRefused`,
`TestAVerdictThatOvertakesTheErasureOfItsOriginIsErasedToo`, `TestAnErasedVerdictIsNoOriginOfTravelAfterARestore` and `TestCoordinatorsKnowOfEveryErasureOfABusyDay`.
