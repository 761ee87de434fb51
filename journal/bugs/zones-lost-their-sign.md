# Zones on the wrong side of the Earth made everybody `proven_clear`

**Found by** the tester of timing and false passes (a model), on a cluster.

**How it showed.** A file had its longitudes in degrees west with no sign. Its zones, now in China, replaced the true ones with no word, and a bettor on tribal land was `confirmed`.

**Cause.** Nothing compared zones with their region.

**Fix.** The process that parses an upload is given the border. It refuses a file with no zone in the region, and one with a part that is over 1,500 km away but whose mirror image is inside. To refuse every zone outside was rejected: the guide's own example is a national file.

**Cost.** A lone zone with a wrong sign within 1,500 km of the region, as near Greenwich, is only noted. Zones that are already stored are not checked again.

**Test.** `TestZonesThatCannotBeMeantForTheRegionAreRefused`.
