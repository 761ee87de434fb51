# Verifiers that failed just after a tenant's new border made no outage

**Found by** the developer (a model) of the fixes to watched servers, by reading.

**How it showed.** Honest servers were flagged as stopped, and the statement listed no outage. No release had this.

**Cause.** A tenant's border was taken to be at fault until a server had had a challenge under it.

**Fix.** The service also owes a border its checks if its verifiers would cover it when all are up.

**Cost.** One more pick for each uptime entry, for a border that they would not cover.

**Test.** `TestVerifiersThatFailBeforeANewBordersFirstChallengeAreAnOutage` and `TestACheckIsStillMeasuredWhileTheOnlyAnchorIsDown`.
