# `audit compare` left out every verdict after one that was dated ahead

**Found by** an independent tester (a model) of the clients.

**How it showed.** After all clocks had been a day ahead for one verdict, it counted 3 verdicts of 23, and exited with 0.

**Cause.** It turned the period into one range of numbers, so that it could fetch six pages at once. The ledger's time can go back at a new epoch.

**Fix.** It lets the service find the period's pages, as an extract does.

**Cost.** Pages are fetched one after another, and only decoded side by side, so a long period is slower on a far link.

**Test.** `TestAPeriodIsReadWholeThoughTimeWentBack` in `evidence`.
