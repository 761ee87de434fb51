# An empty `data` passed as a check of the key alone

**Found by** an independent tester (a model) of the clients.

**How it showed.** An ask with `"data": ""` was CONFIRMED with `proof: key`. `"reference": ""` was taken too, and `audit --subject ""` listed everybody's verdicts.

**Cause.** An empty string could not be told from one that was left out.

**Fix.** The decoder refuses both members when they are empty. `audit` refuses an empty selector, as `audit export` does.

**Cost.** A program that sent an empty string for none must leave the member out.

**Test.** `TestTheServerKeepsToTheDescription` and `TestAuditTakesNoEmptySelectorForEverybody`.
