# Wrong dates are refused both ways

**The problem.** Up to 0.7.0 only a ledger that was ahead of the verifiers stopped checks. With most replicas' clocks behind, verdicts were signed with an early date and kept it.
The day was noted in the catalog, so that retention and usage could allow for it. A reviewer, a model, pointed out that the signed date was false all the same, and that the known issues did not say so.

| Option | Outcome |
|---|---|
| Sign, and note the day | What 0.7.0 did. Checks go on, but gates find their verdicts stale, and every reader of dates must know of the notes. |
| Refuse only if the coordinator's own clock agrees with the verifiers' | Not built. Verifiers that are mostly ahead would stop nothing, but replicas and coordinators usually share a time source, and would sign early dates together. |
| Refuse while the ledger is over a minute behind most verifiers | Chosen. |

**Cost.** Verifiers that are mostly ahead now stop checks, as those that are mostly behind already did. A date can still be up to a minute early.

**What failed.** The proposal was to compare with the date that the roster already had. That date leans late on purpose, [so that a few clocks that are behind stop nothing](bugs/minority-sets-the-date.md).
With two of five verifiers ahead and one other down it is the wrong clocks' date, and a minority would have stopped all checks. So the roster keeps a second date that leans early, and each guard takes the one that favours going on.
The report in `status` had the same fault, and is gone: a coordinator that refuses is not ready, and says why.

**Tests.** `TestNoDateIsEarlierThanMostVerifiersClocks`, `TestNothingIsDatedEarly`, and the drill `clocks`, which no longer excuses early dates.
