# Rings of a boundary file were dropped without a word

**Found by** an independent tester (a model) of verdicts.

**How it showed.** Checks from inside a lost KML hole were CONFIRMED.

**Cause.** The reader ignored numbers after a tuple's second, unknown elements and links.

**Fix.** Such files are refused, and so are GeoJSON, TopoJSON and Shapefiles with rings in a place that is not read.

**Cost.** Some files that were accepted must be corrected.

**Test.** `TestNoRingOfAKMLFileIsDropped`, and the like for JSON and Shapefiles.
