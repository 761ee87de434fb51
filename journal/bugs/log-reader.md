# A node died or hung with the reader of its log

**Found by** an independent tester (a model) of hosts' faults, in two forms.

**How it showed.** When the program that read standard error ended, each node died of SIGPIPE at its next line. When it stalled, a coordinator gave no verdict once a verifier had restarted.

**Cause.** Go ends a program that writes to a broken standard error, and every line was written by the goroutine that logged it, at times under a lock that checks need.

**Fix.** Nodes, workers and agents handle SIGPIPE, and log through a queue of 4 MiB. While that is full they drop lines, and later log how many.

**Cost.** A process that is killed can lose its last lines, which were still in the queue.

**Tests.** `TestAStalledReaderCostsOnlyLinesAndIsToldHowMany` in `internal/base/logqueue`, and `TestAServiceOutlivesTheReaderOfItsLog` in `internal/cli`.
