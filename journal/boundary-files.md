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

## Silent misreads

- A `.prj` passed if "WGS 84" stood anywhere in it, as it does in a `TOWGS84` clause. Paris landed 624 km away. Now the datum's own name,
  the meridian and the unit are each checked. Converting was rejected: it needs PROJ's grids, and GDAL does it in one command.
- A KML ring outside a Polygon's boundaries could be a part or a hole. Ignoring it with a note could enlarge a region, so it is refused.
- Repeated names are allowed only in `properties`. A second `geometry` would leave the border in doubt.
- Of 129 variants of three GeoJSON samples and a KML file, saved as people save them, 92 gave the same region and 37 were refused. None was misread.

## The parser's process

A zip of 157 kB took 7 GB, since its member's long name was copied for each of 900,000 features. Names are now bounded and shared. For the next
such file the kernel limits the process to 2 GiB (`RLIMIT_DATA`, since Go reserves far more addresses than it uses) and 20 s of CPU. A border
of 999,000 points took at most 325 MiB and 2.2 s, and 990,000 features 926 MiB and 3.4 s, on a busy machine. 13 million `null` features meet the limit.

Two uploads are parsed at once, and a tenant sends one at a time. So it takes two tenants to make a third wait.

## Rows and shapes

0.3.0 paired the nth record of the `.shp` file with the nth row. With more rows than shapes, as one web exporter writes it, `--where name=Colorado` took in Wyoming.
The specification wants one row for each shape, so any other count is now refused. Shapelib finds shapes through the `.shx` index, and writes a shape that has grown
at the end of the file, leaving the old one in place. Reading records in turn gave the old border for such a file, so the index is now used.
Requiring the index would refuse zips that were read correctly before. Without one, the records must be numbered in order.
