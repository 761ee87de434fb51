# A statement gave the distance of a server's worst version, not of its worst day

**Found by** an independent tester (a model) of a host's customers and their statements.

**How it showed.** Six of a day's seven checks signed 0 km, and the statement said "unknown". Another customer had come and gone around the seventh.

**Cause.** Each edit begins an account, and a row took the worst of its accounts.

**Fix.** A row takes the least of each day's accounts, and then the worst day.

**Cost.** A new statement of a past period can give a smaller distance than one that 0.8.0 made. Both verify.

**Test.** `TestADaysDistanceIsTheLeastOfAllItsVersions`.
