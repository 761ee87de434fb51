# A customer's statement counted verdicts that its export lacked

**Found by** an independent tester (a model) of a host's customers and their statements.

**How it showed.** Two running servers got a label. The statement signed 10 s confirmed and 10 s outside, and the complete export was empty.

**Cause.** A verdict goes on counting when a server gets a label, but the export had only those saved after that.

**Fix.** The export also has a server's verdicts from the two intervals before it got the label, and each REJECTED whose own two intervals reach that far. Of an earlier enrolment it has only a REJECTED for the same region, since nothing else can count.

The other cure was to count from the first verdict after the label. Then a host could end a customer's time outside by taking the label off for a moment.

**Cost.** A customer sees a few verdicts from before its time. `TestACustomerHasOnlyTheVerdictsOfItsOwnTime` now lets three intervals pass between its edits.

A first version took the longer interval from what a version remembers of its last shortening. That missed a REJECTED from before a removal or two shortenings, and gave a customer up to two days of its predecessor's other verdicts. Now the interval is looked up for the REJECTED alone.

**Still open.** If a CONFIRMED ended a REJECTED, and the server then got the label with a new key or position, the export has only the REJECTED. The customer works out more time outside than is signed. The cure would show it an earlier machine's confirmations. `TestKnownAnExportLacksTheConfirmationThatEndedAnEarlierRejection` shows it.

**Test.** `TestACustomerHasTheVerdictsThatStillCountWhenItGetsAServer`, `TestACustomerHasARejectionFromBeforeARemoval`.
