# An erased place returned to the log through `previous`

**Found by** an independent tester (a model) of the clients, on a cluster.

**How it showed.** A subject was erased, and signed in again. The tenant had stored their last token, as the manual says. The new verdict's `travel.from` had the erased verdict's challenge, time and exact position.

**Cause.** An ask checked only the token's signature.

**Fix.** An erasure also leaves an entry in every coordinator's catalog for a day, which is longer than any origin counts. An ask whose previous verdict it covers has no origin.

That left five ways back. A developer (a model) closed them later:

| Way | Fix |
|---|---|
| A check that was open during the erasure | Its submission gets `challenge_expired`. The ledger refuses a save of the subject that was judged without the erasure, so a coordinator that is behind changes nothing. |
| A verdict that was saved while the erasure counted, above its last number | The leader pauses the subject's saves, reads the tenant's head, and makes an erasure that ends below it conflict. The coordinator makes it again while the pause lasts. |
| A save that was judged before the erasure, and then set aside by a recovery | It is dropped, by the same rule that would have refused it. |
| A restore that lost the erasure, or the verdict | The ledger writes the entry whenever it applies a lost erasure, and an erasure that finds no verdict leaves one too. |
| Over 100,000 erasures in a day | The limit is gone. Replicas already keep more of each erasure in memory. |

The first three need cluster version 3. `TestKnownACheckThatEndsDuringAnErasureKeepsTheErasedPlaceUntilTheFinish` shows the second before that, and is expected to fail.

**Wrong guess.** That the open check could be saved without its origin. The challenge's id covers the origin, and the reports sign the id.

On real processes, four provers checked two subjects with `previous` while those were erased in a loop, and nodes were paused and killed. Before the pause, 5 of 72 verdicts had an origin that an erasure below them covered. With it, none of 1,676 had, in two runs.

**Not taken,** for a verdict that overtakes an erasure:

| Option | Why not |
|---|---|
| A second erasure | It was built, and [also took held and later verdicts](held-verdicts-erased.md) |
| The ledger chooses the last number as it applies the erasure | The answer, the lists and `audit changes` are made from the proposal, and would name a lower one |
| A conflict with no pause | A subject that is checked often could never be erased |
| A pause in the catalog | A coordinator that died, or a wrong date, would leave it standing |

**Cost.** A hash and a look-up in each ask that has a previous verdict, and in each submission that has an origin. A replica hashes a subject only for a save that an erasure has overtaken, and the leader for each save during a pause.
An erasure takes one more commit, and in a busy tenant's log it is made twice, with a count of up to 3 s each time. Meanwhile its subject's submissions get retry-later, for 10 s if the second attempt never comes.

**What is left.** Until a late list brings a lost erasure, the ledger knows nothing of it. A check in that time keeps its origin: `TestKnownACheckBeforeALateListKeepsAnErasedPlace`.
At the ask, nothing tells that token from one that was never erased. To ignore every token from before a restore would clear every subject's `impossible_travel`. To widen the erasure when its list comes would redact verdicts that nobody asked to erase, and that may be held.

**Tests.** `TestAnErasedVerdictIsNoOriginOfTravel`, `TestACheckThatIsOpenDuringAnErasureSavesNoErasedPlace`, `TestASaveThatWasJudgedBeforeItsSubjectsErasureIsRefused`,
`TestAnErasureCoversAVerdictThatIsSavedWhileItIsMade`, `TestAnErasureEndsHoweverBusyItsSubjectIs`, `TestAVerdictThatWasJudgedBeforeItsSubjectsErasureIsNotSetAside`,
`TestAnErasedVerdictIsNoOriginOfTravelAfterARestore` and `TestCoordinatorsKnowOfEveryErasureOfABusyDay`.

**Since 0.8.0** no cluster runs below version 3, so whatever needed an unfinished upgrade to it has [ended](../version-floor.md), with its test.
