# Any picked liar could make itself a slot's witness

**Found by** a tester (a model), as a lead from reading `bestAnchors`. A test then showed that the coordinator counted such a report.

**How it showed.** A server's two witnesses are the anchors with the most time to spare, by the limit that each report itself states. A liar far outside the region could state a limit of a second, with its true round trip.
It then looked like the best anchor, and could call every later slot clean while the host had moved its data. No survey would notice, since it lied about no distance.

**Cause.** Nothing compared the limit in a report with the one in its pass.

**Fix.** The coordinator works the limit out again, and leaves out a report that states a longer one. It counts as missing, since a label that excused it would excuse a host that forged one.
Doing this in the watch would have changed the figures of past days, and doing it in the judge would have needed a new rule.

**What is left.** A liar that is a true anchor can still be a witness, and can improve its place by claiming a shorter round trip. The manual states that limit. Requiring both witnesses would let one liar, or one slow read, spoil honest slots.

**Test.** `TestAReportThatStatesALongerLimitThanItsPassIsLeftOut`.
