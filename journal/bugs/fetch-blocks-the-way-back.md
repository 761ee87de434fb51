# A backup fetched in mid-upgrade was unreadable to the earlier release

**Found by** an independent tester (a model) of the operator's tools, in 0.8.0.

**How it showed.** After going back, the earlier release refused the off-site copy that the new one's `backup fetch` had made.

**Cause.** `backup fetch` gave the manifest the program's newest version, where `backup` goes by the cluster's.

**Fix.** It takes the highest version that the fetched snapshot and log have. It costs nothing.

**Tests.** `TestAFetchedBackupIsOfTheClustersVersion`, and `lab/repro/operating/fetch-blocks-the-way-back.sh`.
