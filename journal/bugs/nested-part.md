# A hole that was written as a part was filled in

**Found by** an independent reviewer (a model) of the fixes to borders.

**How it showed.** A MultiPolygon or a KML MultiGeometry had one part within another. The region was their union, with no word, so provers in an enclave could be confirmed.

**Cause.** The parts of one geometry were united as separate features are. The formats allow no such part, and it is what an export makes of a hole if it takes each ring for a polygon.

**Fix.** The file is refused, with the part and its place. Leaving the part out as an area in doubt was weighed: that would change a region's hash with only a note.
Parts that only overlap or repeat, islands in holes, and separate features are united as before.

**Cost.** A file with such a part must be mended, even if the part is only junk. All the sample boundaries keep their hashes.

**Test.** `TestAPartWithinAnotherIsNotTakenForLand`.
