# The race detector crashed in fake time

**Found by** CI, once. The lead (a model) guessed the cause from Go's source, and the engineer for the checks (a model) reproduced it. The product is not affected.

**How it showed.** `TestAnotherCellsMarksStopNoLedger` died with SIGSEGV in the detector's own code, while the bubble's root goroutine ran a `time.AfterFunc` timer. No race was reported.

**Cause.** A bug of Go 1.26.8, in `unlockAndRun` of `runtime/time.go`. The detector's contexts are each for one thread at a time, so ordinary timers use their processor's. All timers of a `testing/synctest` bubble share one.
But they do not run one at a time. The root runs those in the heap, and the goroutines that it has just woken run any timer that is already due, each on its own thread.

`.ci/synctest/timers_test.go` has eight goroutines wait for timers of no length. On four cores it crashed in 40 runs of 40, with SIGSEGV or a failed check in the detector.

| Option | Result |
|---|---|
| `GOMAXPROCS=1` in `simtest`'s children | A first form of that program crashed in 0 runs of 10, against 10 of 10. But 64 other files open a bubble themselves, some in a process with tests in real time. Their goroutines would no longer run at once |
| Use the processor's context in a bubble too | Changes which events the detector takes as ordered. Not built |
| **A lock around the shared context** | 0 of 40. It covers every bubble, and no test changes |

**Fix.** `.ci/race` patches a copy of that file, and builds with `-overlay`. It runs the small program first. If a later Go no longer takes the patch, the step fails at once.

**Limits.** A plain `go test -race` can still crash, so use `.ci/race only PACKAGE`. The patch also acquires a timer's clock just after the timer is unlocked, and not just before: the new lock would otherwise invert the order of the timer's own two.
The original crash was not reproduced in its own test.
