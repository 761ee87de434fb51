# A power cut could lose an extract that had been reported as written

**Found by** a reviewer of assumptions, a model, by reading.

**Cause.** The file was renamed into place, and its folder was not synced.

**Fix.** The folder is synced before the command succeeds.

**Test.** None: it would take a power cut.
