# The console's figures lack a restarted coordinator's share

**Found by** an independent tester (a model) of the console.

**How it shows.** After a restart the ten-minute figures showed 573 verdicts of 1,100, with no warning.

**Cause.** Each coordinator keeps its counts in memory. It is called missing only while it does not answer.

**Fix.** Each coordinator says how long it has run. The page names those that started in the ten minutes, or were removed, and gives its counts as "at least". The lost counts do not come back: that would take a disk write or a copy to every peer each 5 s, for figures that the metrics keep anyway. A new cluster shows the note for its first ten minutes.

**Test.** `TestTheOverviewKeepsRegionsApartAndOwnsUpToARestart`, and "the overview says which checks it may lack" in `sdk/typescript/test/console-truth.test.ts`, in Chromium and Firefox.
