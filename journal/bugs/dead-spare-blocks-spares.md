# A spare that died while it copied kept the other spares out

**Found by** an independent tester (a model) of the core ledger.

**How it showed.** Six minutes after the first spare had died, the zone's second still stood by.

**Cause.** There is one replacement at a time, and it waited for its spare with no limit.

**Fix.** A spare that has been dead for five minutes gives way to the zone's next one, and stays enrolled as a spare.

**Wrong guess.** The first form deleted the replacement and wrote the next in one change. The catalog applies deletions last, so none was left.

**Test.** `TestASpareMakesNothingWorse`.
