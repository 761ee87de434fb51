# After one misdated verdict, the console's search by time leaves verdicts out

**Found by** an independent tester (a model) of the clients. **Open.**

**How it shows.** All clocks are a day ahead for one verdict, and are corrected. `/v1/console/verdicts` with `to` gives none of a subject's 20 later verdicts, and says that there are no more. `/v1/audit` gives all 20. After clocks were behind, a search with `from` gives 20 of 23.

**Cause,** by reading. `internal/worker/console/verdicts.go` reads back from the first verdict dated at or after `to`, and stops at the first dated before `from`. Both assume that time never goes back.

**No fix has been tried.** The search must not take dates for the log's order.

**Test.** `lab/known/console-search-after-wrong-clocks.sh` is expected to fail.
