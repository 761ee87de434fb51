# `backup check` failed on a good backup during a run

**Found by** an independent tester (a model) of the archive.

**How it showed.** It called the backup damaged.

**Cause.** The run replaced the snapshot, and deleted what the check was reading.

**Fix.** The check starts again if the snapshot has changed. A lock would fail the scheduled run instead.

**Cost.** None.

**Test.** `TestACheckGoesOnWhenARunReplacesTheSnapshot`.
