# A worker's answer could leave under a mark that did not cover it

**Found by** an independent tester (a model), by reading. It is shown only in unit tests.

**Cause.** The answer carried the latest mark that the worker knew of, which could be its coordinator's. If a recovery gave up an entry that only a stalled worker had read, that later mark let the verdict out, beside the challenge's real one.

**Fix.** The answer carries the worker's own mark, and the worker takes no replies from two logs.

**Tests.** Those of `internal/ledger/worker_marks_test.go`, and two planted bugs in `lab/planted/bugs/worker.txt`.
