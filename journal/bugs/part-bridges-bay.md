# A border was refused if one part bridged another's bay

**Found by** a second reader (a model) of the clients' fixes.

**How it showed.** A MultiPolygon whose second part had all of its corners inside the first, on both sides of a bay, was refused as a part that may be meant as a hole.

**Cause.** The test for a nested part looked at each edge only at its ends.

**Fix.** Before it refuses, it cuts the edges where they meet and looks again. A file that was accepted takes the same path as before, so no hash changes.

**Cost.** None.

**Test.** `TestAPartThatBridgesAnothersBayIsLand`.
