# A regulator's key could work out a place in another region

**Found by** the tester of keys (a model), on a cluster.

**How it showed.** Three refused checks shared one origin. Their distances placed it to within 9 km.

**Cause.** The feed hid the origin's place, but not `travel.km`.

**Fix.** A key that is held to regions gets a `km` of 0, which is still a true lower bound.

**Cost.** It gets no distance even within its own region, unless it fetches that verdict. `impossible` still says that the origin was beyond some distance.

**Test.** `TestARegulatorFollowsItsOwnRegionAndNoOther`.
