# An idle spare was taken for a stuck member

**Found by** two independent testers (models). Up to 4 of 80 runs of `replica status`, and 3 of 15 dry runs of a force, listed a spare as waiting.

**Cause.** A new client took the members from whoever answered first, and a spare can only guess at them.

**Fix.** The client waits, within its patience, for a replica that knows them.

**Test.** `TestStatusDoesNotTakeTheMembersFromASpareThatAnswersFirst`.

**A second tester** (a model) paused all members for 0.8 s, and `replica status` took the spare's guess again, in 8 runs of 8. The first fix had only waited longer.
A spare now says that it stands by, and its guess is never listed. If no member answers, the command says that only a spare does. The test is `TestStatusTakesNoSparesGuessWhileTheMembersPause`.
