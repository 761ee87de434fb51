# A server that was REJECTED stopped being `outside` without a confirmation

**Found by** a reviewer of the manual (a model), by reading.

**How it showed.** A server was REJECTED, and then had ten intervals of INCONCLUSIVE checks. It turned `unprovable`, with no flag, although the manual says that it is `outside` until it is confirmed.

**Cause.** A rejection aged as every other proof does. A server that is outside can make each check INCONCLUSIVE by adding delay.

**Fix.** A rejection does not lapse until a confirmation has followed it. That also holds while the server is promised to another region, or ten intervals there would end it.
One that was answered by a confirmation under another border lapses as before.

**Cost.** A server that has come home to a site where it cannot be confirmed stays `outside`, until it gets another name or is erased. A rejection that lapsed under 0.5.1 is still in its progress, so that server is `outside` again after the upgrade. One that lapsed under 0.6.0 is gone.

**Test.** `TestOnlyAConfirmationEndsOutside`, and the model. Five tests had required the lapse, and now require it only of other proofs.

**A fault of the first fix,** found by its tester (a model) on a cluster. A wrong border that was in force for half a second left an honest server that cannot be confirmed `outside` for good.
A rejection under a border that has been replaced now stops counting after ten intervals, and counts again if that border returns (`TestARejectionUnderABorderThatWasPutRightLapsesUntilThatReturns`).
So a tenant that redraws its own region can still end `outside` that way. Its statements keep the incident, and list both borders.
