# Three kinds of border file were misread without a word

**Found by** an independent tester (a model) of the clients, as leads.

**How it showed.** GeoJSON that named another datum in `spatialReference`, `coordRefSys`, `srid` or `CRS` was read as WGS 84. TopoJSON arcs that did not meet were joined by a straight edge.
A polygon within another of its GeometryCollection was filled, though it may have been meant as a hole.

**Cause.** Only `crs` was read. Arcs were put end to end unchecked. Only the parts of one MultiPolygon were tested for nesting.

**Fix.** Each is refused with its cause. All polygons of a feature are tested together. Arcs may still meet across 180° or at a pole.

**Cost.** A file that names WGS 84 in one of those members by anything but a usual name or code is refused too.

**Tests.** `TestAnotherDatumIsRefusedUnderAnyUsualName`, `TestArcsThatDoNotMeetAreRefused` and `TestAPolygonWithinAnotherOfItsGeometryCollectionIsRefused`.
