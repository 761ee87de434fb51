# An interrupted export destroyed a whole file's signed end

**Found by** an independent tester (a model) of the clients, who also suspected that a table which is cut short looks whole.

**How it showed.** The replicas died while `audit export` was adding to a file, and were restored from an older backup. The file, which was the only signed proof of the lost verdicts, could never be verified again.

**Cause.** A run began by cutting off the old end.

**Fix.** New lines wait in a second file until they have their own signed end, and only then replace the old one. Extracts and tables get their names once they are whole.

| Option | Why not |
|---|---|
| Keep the end in memory, and put it back on failure | A kill or a power cut loses it. |
| Write a new copy, and rename it | Each run would copy the whole history, which can be terabytes. |
| Append after the end, and let `verify` pass over what is unsigned | A file that verifies would hold lines that anybody may have written. |

**Cost.** New verdicts are written twice. A kill during the local join leaves a file that verifies only once the next run has finished the join, for which it needs no service.

**Tests.** `TestAFailedRunLeavesAWholeExportAsItWas` and `TestARunThatIsKilledWhileItJoinsIsFinishedByTheNext` in `evidence`, and `TestATableHasItsNameOnlyOnceItIsWhole` in `internal/cli`.
