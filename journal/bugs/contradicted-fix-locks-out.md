# One wrong position refused an honest bettor for nine hours

**Found by** the tester of verdicts' claims (a model), on a cluster.

**How it showed.** A device once said 0, 0, which missed that verdict's own `within` by 10,000 km. Every later check from home was `impossible_travel`.

**Cause.** A contradicted position was told by the verdict's doubt. That names only the first of several, here `device_outside`.

**Fix.** `OriginOf` tests the facts. It also drops a position that no timing bears out, and one that an earlier release has already made an origin.

**Cost.** A position from a check with no bound is no longer held against later ones. No such check passes. The origin is stored in the challenge, so old verdicts verify and no new rule is needed.

**Test.** `TestAPositionThatTimingDoesNotBearOutIsNoOrigin`.
