# A verdict that was looked up left before its mark was on disk

**Found by** an independent tester (a model) of the ledger, by reading.

**How it showed.** In a test only. If a save's reply was lost, a resubmission or an audit read gave the verdict, and a power cut in the next 100 ms left no mark of it.

**Cause.** Only a save's reply waited for the sync.

**Fix.** A look-up that finds a verdict waits too, and so does the start of each answer from the worker.

**Cost.** A shared sync in those requests, unless the mark is on disk already.

**Test.** `TestTheMarkOfAVerdictThatWasOnlyReadOutlastsAPowerCut`.
