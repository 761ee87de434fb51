# A customer's statement counted verdicts that its export lacked

**Found by** an independent tester (a model) of a host's customers and their statements.

**How it showed.** Two running servers got a label. The statement signed 10 s confirmed and 10 s outside, and the complete export was empty.

**Cause.** A verdict goes on counting when a server gets a label, but the export had only those saved after that.

**Fix.** The export also has a server's verdicts from the two intervals before it got the label, and each REJECTED whose own two intervals reach that far. Of an earlier enrolment it has only a REJECTED for the same region, since nothing else can count.

The other cure was to count from the first verdict after the label. Then a host could end a customer's time outside by taking the label off for a moment.

**Cost.** A customer sees a few verdicts from before its time. `TestACustomerHasOnlyTheVerdictsOfItsOwnTime` now lets three intervals pass between its edits.

A first version took the longer interval from what a version remembers of its last shortening. That missed a REJECTED from before a removal or two shortenings, and gave a customer up to two days of its predecessor's other verdicts. Now the interval is looked up for the REJECTED alone.

**A REJECTED that had ended.** If a CONFIRMED ended one, and the server then got the label with a new key or position, the export had only the REJECTED. So did one with a shorter interval. The customer worked out more time outside than was signed.
To add the CONFIRMED would have shown it more of an earlier machine. The export now leaves that REJECTED out, which costs one search of the server's verdicts between it and the label.
It does so only for a CONFIRMED that was surely in force: under the REJECTED's border, which did not change within a minute, and under the enrolment and commitment of its time. Any doubt keeps the REJECTED, so no export hides time outside.

A first version knew the enrolment only by the stamp in a verdict's context, with or without the prefix that only an agent can ask with. A second reader (a model) had another machine confirmed by a plain check, under the server's name and with the bare stamp.
The statement signed time outside, and the complete export was empty (`lab/repro/customers/another-machine-ends-a-rejection.sh`). The export now asks the fold's own rule whether a verdict is the server's, which compares the whole context and the key.

**What is left.** A CONFIRMED under another border can end a REJECTED too, if its discs are judged again. The export then still has that REJECTED, which counts only if the first border is put back within its two intervals.

**Tests.** `TestACustomerHasTheVerdictsThatStillCountWhenItGetsAServer`, `TestACustomerHasARejectionFromBeforeARemoval` and `TestACustomerHasNoRejectionThatAConfirmationHadEnded`.
`TestKnownAnExportHasARejectionThatAConfirmationUnderAnotherBorderEnded` shows what is left.
