# A topology's own coordinate system was ignored

**Found by** a developer (a model), among the TopoJSON variants that mapshaper writes.

**How it showed.** With its option `metadata`, mapshaper names the system in `metadata.proj4`. That was passed over, so degrees on NAD27 were read as WGS 84.
The first version of [the rule for pages](page-taken-for-whole.md) refused every such file, as having an unknown member.

**Cause.** `metadata` was taken for a description.

**Fix.** The member is read, and a system that is not like WGS 84 is refused.

**Test.** `TestTheCoordinateSystemThatMapshaperWritesIsRead`.
