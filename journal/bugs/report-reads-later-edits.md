# A report of a past period reads every later edit

**Open.**

**Found by** a developer, a model, by reading.

**How it shows.** `fleet report` should run out of time once a few hundred thousand versions have ended since its period. It has not been shown on a cluster.

**Cause.** Former versions are kept by their ends, and any later one may have been in force in the period.

**What is left to try.** No fix has been tried. Take the period's versions from its stored days, as a statement does.

**Test.** `TestKnownAReportReadsEveryLaterVersion` counts the rows, and is expected to fail.
