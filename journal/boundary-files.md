# Boundary files and their repair

**Problem.** Only GeoJSON was read, and any crossing was refused. Natural Earth's United States, and Canada, France and Germany
from `world-atlas`, have loops of a few hundred metres left by quantising. Our own rounding to 1 cm made valid files cross.

## What is inside where rings cross

| Option | Result |
|---|---|
| Even-odd or non-zero rule, as GIS repairs do | Keeps an outward loop, which the author may not have meant. That can enlarge a region. |
| Keep what all rings together wind once around | First guess, and wrong: a hole's twisted lobe outside the outer ring winds +1, and would be added. |
| Resolve each ring alone, outer rings to their least reading and holes to their greatest, then subtract | Chosen. `TestARepairNeverEnlarges` checks it on random tangles. |

The largest area in doubt among ten countries of `countries-10m.json` was 0.16 km², and 0.31 km² for all US counties, so a
limit of 0.1% of the region is ample and still refuses a bow-tie. The 30 regions of the lab and the nine other sample files that 3cd03fd
accepted keep their hashes. New Jersey has the same hash from the Census Bureau's Shapefile, and from GDAL's GeoJSON and KML of it.

A flaw's area was first summed as trapezoids in the sine of the latitude. For slivers that gave negative areas, so it is now the
exact area on the flat map times the cosine of the latitude.

## Libraries

Unpacking, XML, character sets and naming a format are library calls. The two Go modules for Shapefiles that we tried, and the one for
TopoJSON, could not be fetched, so their polygon records are read here, from the formats' descriptions, and fuzzed.
