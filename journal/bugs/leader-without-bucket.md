# One replica with a wrong key to the bucket stopped a restarted ledger

**Found by** the tester of the fix that caused it (a model), on real processes. No release had it.

**How it showed.** It won the election after a restart of all, and nobody was served for 75 s, though the other two reached the bucket.

**Cause.** A new epoch now waits for the archive's word, and only the leader asks.

**Fix.** A leader whose comparison fails while coordinators wait hands the lead on, at most once in 10 s.

**Test.** `TestALeaderThatAloneLacksTheArchiveYieldsInANewEpoch`.
