# Saves stop while a follower that fell behind makes up for a lost one

- **Found by** a developer (a model), [on machines](../lagging-followers.md). **Open.** It costs time, and loses nothing.
- **Shows:** one follower takes three quarters of the load for 10 s, and the other dies. Saves stop for 3.5 s.
- **Cause:** a majority commits without the slow one, and the leader refuses nothing for its sake. So its lag has no bound.
- **Test:** `TestKnownSavesStopWhileAFollowerThatFellBehindMakesUpForALostOne`. It proposes straight to the leader, so a brake in admission would need another test.
