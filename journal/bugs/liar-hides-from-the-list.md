# One liar voided honest carried reports, and was not listed for it

**Found by** the tester of clocks and liars (a model). That a liar could void them was known.

**How it showed.** In a burst an honest verifier carried its answers. A liar's report carried a bad one, and the honest check was INCONCLUSIVE. After the liar's revocation, `verifiers verdicts` found no verdict.

**Cause.** To save the judge a search, one bad answer voided every carried report of its check. The list looked only at verdicts in which the verifier had given a disc.

**Fix.** By rule 7, a check with a bad answer has each report's answers tested alone, so the liar voids only its own. The list also judges again any verdict in which the verifier has `bad_answers`, which finds those of rule 6.

**Cost.** None for honest checks. A check with a bad answer has its answers tested a second time, in at most eight small sums.

**Tests.** `TestALiarsBadAnswerCostsOnlyItsOwnReportByTheSeventhRule` and `TestAVerdictThatALiarsAnswersVoidedByTheSixthRuleIsFound`.
