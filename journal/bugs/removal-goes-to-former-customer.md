# A server's removal was told to its former customer

**Found by** an independent tester (a model) of a host's customers and their statements.

**How it showed.** An unprovable server went from acme to beta, and was removed. acme was told, and beta was not.

**Cause.** A removal was given the version that was last told, which can be months old.

**Fix.** The teller looks up the version that the removal ended, searching back from the census in growing steps. Keeping the told version up to date would cost a write for each edit, and keeping it in memory would not outlast a restart.

**Cost.** A census with removals reads the latest edits once. Removals that are in the feed already stay as they are.

**Test.** `TestARemovalIsToldToTheCustomerThatHadTheServerThen`.
