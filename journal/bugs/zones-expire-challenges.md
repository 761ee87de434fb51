# With large zones, challenges were issued that could never be judged

**Found by** the tester of limits, a model, on real processes at 217042ec.

**How it showed.** A plain border had a zone of 800,000 points. At 400 checks a second no ask was refused, and 85% of the challenges got no verdict.

**Cause.** The rule for what takes a tenant's turns was written twice. A submission went by the larger of border and zones, and an ask by the border. So asks never met the backlog.

**Fix.** Both halves use `shapes.intricate`. That alone leaves a burst: asks are cheap, and the backlog forms only when their provers submit.
So each such challenge is also charged for its judging as it is issued, at the time that judging has lately taken against that shape. A tenant may run 5 s ahead of its share.

**Cost.** Until a coordinator has judged one check against a large shape, it assumes 25 ns a point, which is about the worst case. A challenge that is never submitted is still charged.
Provers that all hold their submissions until the same moment can still outrun the turns.

**Tests.** `TestAsksAreRefusedWhileIntricateZonesCannotBeJudged` and `TestABurstGetsOnlyTheChallengesThatCanBeJudgedInTime` in `internal/coordinator`.
