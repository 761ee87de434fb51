# After one misdated verdict, the console's search by time left verdicts out

**Found by** an independent tester (a model) of the clients.

**How it showed.** All clocks were a day ahead for one verdict, and were corrected. `/v1/console/verdicts` with `to` gave none of a subject's 20 later verdicts, and said that there were no more. After clocks were behind, a search with `from` gave 20 of 23.

**Cause.** The console read back from the first verdict dated at or after `to`, and stopped at the first dated before `from`. Both assume that time never goes back.

**Fix.** A replica selects by time when it reads back, as it does when it reads forward: within each epoch, and by the dates of packs and blocks. The request had the times already, so no format changes.

**Cost.** A replica of 0.5.0 ignores those times. While one answers, the search is right but reads through the whole log.

**Test.** `TestASearchByTimeGoesOnPastMisdatedVerdicts`. `TestPackingChangesNoAnswer` requires both directions to select the same.
