# A server that was REJECTED stopped being `outside` without a confirmation

**Fixed** for all the cases that are left below. [Statements now sign only measurements](../measured-statements.md), and the alert follows from the verdict and the border in force (`TestNoEditOrBorderInBetweenEndsOutside`).

**Found by** a reviewer of the manual (a model), by reading.

**How it showed.** A server was REJECTED, and then had ten intervals of INCONCLUSIVE checks. It turned `unprovable`, with no flag, although the manual says that it is `outside` until it is confirmed.

**Cause.** A rejection aged as every other proof does. A server that is outside can make each check INCONCLUSIVE by adding delay.

**Fix.** A rejection does not lapse until a confirmation has followed it. That also holds while the server is promised to another region, or ten intervals there would end it.
One that was answered by a confirmation under another border lapses as before.

**Cost.** A server that has come home to a site where it cannot be confirmed stays `outside`, until it gets another name or is erased. A rejection that lapsed under 0.5.1 is still in its progress, so that server is `outside` again after the upgrade. One that lapsed under 0.6.0 is gone.

**Test.** `TestOnlyAConfirmationEndsOutside`, and the model. Five tests had required the lapse, and now require it only of other proofs.

**A fault of the first fix,** found by its tester (a model) on a cluster. A wrong border that was in force for half a second left an honest server that cannot be confirmed `outside` for good.
A rejection under a border that has been replaced now stops counting after ten intervals, and counts again if that border returns (`TestARejectionUnderABorderThatWasPutRightLapsesUntilThatReturns`).

**A fault of the second fix,** found by its author (a model), by reading. Any new border ended `outside`, even one that left the server as far outside.
From cluster version 3 a rejection keeps its reports' discs, and the judge decides them again under the border of each later check. It lapses only if they get no REJECTED there.
The verdict's signed circle would be smaller to store, but it can reach into the very region that rejected it. `TestANewBorderEndsOutsideOnlyIfItMayHoldTheServer` shows the fix, and so did a cluster whose coordinators restarted after the new border. It costs about 150 bytes for each rejection, and one more judgement at each such check.

**Left.** Any new border still ends a rejection that has no discs: one from before `upgrade finish`, or one whose server has been removed since. A removed server's memory must not tell where it was, because its name may be erased. Its tenant could also end the evidence by that erasure.
A rejection that has lapsed under a border which may hold the server comes back only with its own border. Statements keep the incident, and list every border.

**A fault of the third fix,** found by its tester (a model) on a cluster. A second REJECTED replaced the discs of the first, and a server can make that one vague by adding delay. A new border 630 km from the server then ended `outside`.
A rejection now takes over the discs of the one that stands, if they give a smaller circle, no confirmation came between, and one place fits both sets. The sets are not merged: if the server has moved a little, their overlap may hold neither place.
`TestAVaguerRejectionKeepsTheSharperDiscs` shows the fix, and `TestARejectionFromAnotherPlaceReplacesSharperDiscs` that a move still counts. No format changes. It costs up to three more judgements at each repeated REJECTED.
A move that the later reports do not show looks like delay, so that server is judged by where it was, as it is when its later checks are INCONCLUSIVE. Only one set is kept, and the one with the larger circle may prove more against some border.

**Left: another region and back,** found by the same tester. An edit to another region makes a rejection Overruled, and only its own border brings it back. So a new border and two edits end `outside`.
The cure that was considered revives an Overruled rejection whenever its discs reject a check's border. That flags an honest server which really moved to another region and cannot be confirmed there, since its old discs are outside that region too.
A rejection does not store its region, so a return cannot be told from such a move. Dropping the discs when the site changes would spare that server, but a cheater can edit the site as well. A sound fix stores the region with the rejection, which is a new format.
