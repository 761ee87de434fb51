# Checks under a region that 0.4.0 had removed counted for nothing

**Found by** an independent reviewer (a model) of the fixes to watched servers. No release had it.

**How it showed.** Under 0.4.0 a server was confirmed, and then it and its region were removed. After the upgrade `fleet report` gave it no checks. If that was on the day of the upgrade, its statement had an incident, `never_checked`.

**Cause.** 0.4.0 did not date a removal, so the region was taken as gone since its last upload, and a check counts only under the border in force. By reading, a report also lost the checks of each commitment that 0.2.0 had replaced, of which there is no record.

**Fix.** Checks under a version whose removal has no date count. So, in a report, do those of any commitment before a server's first edit since 0.2.0.

**Cost.** Such checks that 0.4.0 had not yet counted, of a day at most, earn no confirmed time.

**Test.** `TestAReportKeepsTheChecksBeforeAChangeThatAnEarlierReleaseDidNotDate` and `TestARemovalOfTheRegionThatWasNotDatedBlamesNoServer`.
