# A null among a TopoJSON ring's arcs was read as arc 0

**Found by** an independent tester (a model) of the clients.

**How it showed.** Another state's ring became a part of the region, with no note. A transform with no `translate` was accepted too.

**Cause.** JSON's null and a missing member both decode as zero.

**Fix.** Both are refused.

**Test.** `TestNothingThatATopologySaysOfItsRingsIsIgnored`.
