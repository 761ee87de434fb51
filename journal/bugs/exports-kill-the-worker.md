# One customer's exports killed the worker of all tenants

**Found by** an independent tester (a model) of a host's customers and their statements.

**How it showed.** A key asked for small exports, each with another `from`. The worker grew by 17 to 30 MB a second, and died at 3 GiB.

**Cause.** Each search for a label's servers was kept for five minutes, under a key with the caller's `from`. Two other maps kept searches that had timed out for ever, and a fourth was emptied whole at 100,000 answers.

**Fix.** All four are a `memo.Cache`, which is bounded in bytes for all tenants together, and drops the oldest. A label has one search, which serves any later `from`. Rounding `from` to the day was the other idea, but a customer could then still fill the cache, and push out the searches of others.

**Cost.** The four take at most 340 MiB. A search that has found over about a million servers is not kept, so each page repeats it.

**Test.** `TestExportsFromManyTimesShareOneSearch`, `TestAFullCacheDropsTheOldest`.
