# The lists of changes grow for ever (open)

**Found by** a reviewer of the design (a model), by reading.

**How it shows.** Each listed change stays in the catalog, in each replica's and coordinator's list, and in the archive's, even once a later one has replaced all that it wrote. Traffic lists nothing, so the growth follows what operators and tenants change.

**Why it stays.** Nothing was built. A ledger knows by a change's id that it has made that change, or that `--erasures-only` has left it out. One that dropped the id would make the change again whenever an old list came back, and nothing bounds the age of a list or a backup.
A fix needs a horizon, before which backups and lists are refused. That would give up the promise that a backup of any age can be recovered.

**Test.** `TestKnownTheListDropsChangesThatLaterOnesReplace`.
