# `verify` refused an export that had succeeded

**Found by** a tester (a model) of the operator's commands.

**How it showed.** `audit export --to` with a date in the future wrote its file, and said that the service had signed that it lacked nothing. `verify` then refused it as incomplete.

**Cause.** `verify` was right, since verdicts of that period were still to come. Only it compared the period's end with the checkpoint's time.

**Fix.** The export makes the same comparison, and drops an end that has not come. The file then claims only what the service can sign: all verdicts so far, and the time of its head. The export says so, and its JSON has `ended_early`.

**What else was tried.**

- The first fix refused such an export. A second reader (a model) found that this broke programs that worked with 0.8.0: one that exports this month so far, and one that gives its own present with a clock a second ahead.
- To put the service's time in place of the end would leave out a verdict of that very millisecond, since an end is not part of its period.

**Cost.** `verify` now passes such a file. A script that relied on its refusal, to learn that a month had not ended, must give `--until`. An auditor needed that already, since the maker of an extract chooses its period.

**Tests.** `TestAnExtractOfAPeriodThatHasNotEndedEndsNow` and `TestAnAuditorsCommands`. `TestAnExtractIsNotCompleteIfItsCheckpointIsFromBeforeItsPeriodEnds` still holds `verify` to refusing a file that names a later end.
