# `verify` refused an export that had succeeded

**Found by** a tester (a model) of the operator's commands.

**How it showed.** `audit export --to` with a date in the future wrote its file, and said that the service had signed that it lacked nothing. `verify` then refused it as incomplete.

**Cause.** `verify` was right, since verdicts of that period were still to come. Only it compared the period's end with the checkpoint's time.

**Fix.** The export makes the same comparison before it writes, and refuses with the service's time. To end the extract at that time would have let a script take ten days for a month, with two commands that both succeed.

**Cost.** A script that gave a future `--to`, and verified with `--allow-incomplete`, must leave `--to` out.

**Test.** `TestAnExtractIsNotCompleteIfItsCheckpointIsFromBeforeItsPeriodEnds`.
