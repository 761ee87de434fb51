# Readers refuse what they do not understand

For GeoJSON and TopoJSON, [a list of known members](known-members.md) has since replaced the tests of plain text and of paging.

**The problem.** Testers (models) found four more ways to change a region with no word: a GML border beside a STAC item in a zip, a download that says it is cut
short, a second `--where`, and a hole under an unknown member. In the first, a prover 850 km outside was CONFIRMED. Earlier fixes had each added a pattern to a
list of what may be a border, and each tester had found a form outside it. The last commit with those lists is 8cff8e7d.

| Option | Result |
|---|---|
| Add the new extensions and notations to the lists | Not tried again. A flat list, an encoded polyline, WKB and `posList` in KML would each have needed a pattern |
| Refuse every member that the standard does not define | Rejected on reading: GeoServer, ArcGIS, Overpass and geocoders all add some |
| Pass over only named descriptions, single numbers and plain text | Chosen. The 74 boundary files at hand give the same hash and notes as before |

A zip's other members are layers that cannot be read, unless they are documents, pictures, side files or metadata. Text files and XML are judged by content. `--where`
used to drop such a layer, since it has no properties, so that now needs `--layer` too.

For `--where`, a note alone would have left Utah inside a region meant for Washington. Conditions on different properties now narrow. One that chose a union by two properties is refused unless
it also describes an intersection, and then it changes meaning.

Of 87 variants of three borders, none was misread. Of 133 variants of a fleet and a list of towns, those that changed the result had changed a metro or a region's name.
`plan` now names the columns and rows that it leaves out.

**What is left.** `properties` are never read as border, and a ring in a private notation under a descriptive name such as `metadata` cannot be seen. Nor can a download that does not say that it is cut short.

## Redirects

Go and browsers repeat a PUT as a GET after a 301 or 302, and the GET succeeds. Go keeps `Authorization` on the same host whatever the scheme, and Python's urllib keeps it anywhere.
Following only a 307 or 308 to HTTPS would have worked, but a client's URLs are few and configured, so none is followed. Node's `https` and `ws`, minio-go and the nodes' own calls never did.
A first try for Python overrode PyJWT's `fetch_data`, which would have lost the state that newer versions keep there. An opener for the whole process does without that.
