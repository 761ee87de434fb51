# Two unusual ways of writing a hole filled it

**Found by** an independent tester (a model) of the clients.

**How it showed.** A point in the hole was inside, with no refusal, if a KML file had the inner polygon in a MultiGeometry of its own, or if GeoJSON had the ring in an
unknown member as objects, as a flat list of numbers or as text.

**Cause.** Each KML wrapper counted as a geometry, so the test for nested parts never saw both. The search for stray rings knew only lists of lists, and WKT.

**Fix.** All polygons of a Placemark are one geometry. The search also finds three objects in a row that have a latitude, and a run of numbers under a name that rings have.

**Cost.** A file is refused if a chosen feature has three such objects for another purpose, outside its `properties`.

**Test.** `TestAHoleInAnUnusualFormIsNotFilled`.
