# A zip's KMZ or compressed member was passed over

**Found by** an independent tester (a model) of the clients.

**How it showed.** A zip held `colorado.kmz` and `map-extent.kml`. The second was read as the border, with no note.

**Cause.** Members with any other than five extensions were ignored.

**Fix.** A packed member counts as a layer that cannot be read, so one must be chosen.

**Test.** `TestNoMemberOfAZipIsTakenForAnother`.
