# A report of a past period reads every later edit

**Found by** a developer, a model, by reading.

**How it shows.** `fleet report` should run out of time once a few hundred thousand versions have ended since its period. It has not been shown on a cluster.

**Cause.** Former versions are kept by their ends, and any later one may have been in force in the period.

**Fix.** Once the day in which the period ends has been stored, its accounts name the versions that ended later. They are found as a statement's are: the search ends with the last of them, and a repeat passes over what it has ruled out.

**Cost.** An enrolment that was edited after that day, and has since ended, is shown with the site and labels that it had on that day. A period that ends today still reads all of today's edits.

**Tests.** `TestAReportOfAPastDayReadsNoEditsOfLaterServers` and `TestAReportHasTheSameFiguresOnceItsDaysAreStored`.
