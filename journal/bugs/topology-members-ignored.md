# What a TopoJSON layer said of its rings was ignored

**Found by** an independent reviewer (a model) of the fixes to borders.

**How it showed.** A layer whose `crs` named the Tokyo datum was read as WGS 84, some 450 m out. Rings in a layer's own members, or in both `arcs` and `coordinates`, were dropped with no word.

**Cause.** A layer's collection was replaced by its members before anything had checked it, and the two formats share one reader that takes the members of both.

**Fix.** A layer is checked as any object is, and a fault refuses the file if that layer is chosen. Rings in the other format's members are refused. That costs nothing.

**Test.** `TestNothingThatATopologySaysOfItsRingsIsIgnored`.
