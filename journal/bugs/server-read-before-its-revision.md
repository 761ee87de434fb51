# A server's token could name a later revision than its terms

**Found by** the developer who [ended paused coordinators' leases](paused-machine-keeps-its-lease.md), as a suspicion, and by a second reader. Both are models. Only a unit test has shown it.

**Cause.** An agent's ask read its server's entry and border first, and the token's revision later. Some asks read the ledger in between, which is about when a coordinator that has just woken catches up. A removed server's challenge then passed for one on the new terms.

**Fix.** The revision is taken before the border is read. The server's entry is checked again as the ask is answered, as an API key is, and a change gives retry-later.

**Test.** `TestAServerThatIsRemovedDuringItsAskGetsNoChallenge`. The order of the border's read has none.
