# An old index hid a Shapefile's last shapes

**Found by** a developer (a model), among 27 variants of a Shapefile, following a tester's lead. Those that GDAL wrote were all read rightly or refused.

**How it showed.** With a `.shx` from before a shape was added, and a `.dbf` as old or none, that shape was dropped with no word. An index that listed one shape twice gave it to two rows.

**Cause.** The `.shp` was read only through the index, since editors leave old shapes in it.

**Fix.** An old shape is never the last in the file, so a record after all that are listed gets the file refused. So does a shape that is listed twice.

**Test.** `TestAnIndexThatPassesOverTheLastShapeIsRefused`.
