# A second shortening of its interval flagged an honest server

**Found by** an independent reviewer (a model) of the fixes to watched servers.

**How it showed.** Its interval was shortened, it was checked within 30 s, and later the interval was shortened again. It was `silent` at once, and its statement had an incident. No release had this.

**Cause.** Only the first edit after a check gives the agent time to learn of it. A check soon after a shortening sets the same field, which was taken for such an edit.

**Fix.** The memory says apart whether an edit has given that time.

**Cost.** None.

**Test.** `TestTheAgentHasTimeToLearnOfEachShorterIntervalThatFollowsACheck`.
