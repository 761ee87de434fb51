# A boundary file's members are listed, and not guessed at

Testers (models) kept finding a member that the reader passed over and should not have: [a hole](bugs/hole-dropped.md), or [a sign of more pages](bugs/page-taken-for-whole.md).
Each fix guessed better. By 0.7.0 that was ten regular expressions for paging alone, a walk of every value to a depth of eight, and different rules for borders and zones.
It still took `metadata.pages.total` for a count of features, and a border that said `"aviso": "resultado parcial"` for whole. It refused a geocoder's `limit`, and the only way on was to edit the file.

| Option | Result |
|---|---|
| Guess better | The harmful names are without end, in any language. |
| Refuse all but the standard's members, `name` and `crs` | A model's review proposed this, having found no other in 74 files of the repository and its samples. But every answer of GeoServer or an OGC API has `numberMatched` and `timeStamp`. Users would learn to ignore `numberMatched`, which is the one that matters. |
| **List the harmless names, each with the kind of its value** | Chosen. Counts, ArcGIS's flag and links are read, and must show that the file is whole. |

The list applies to features and geometries too, where any number, flag or plain text used to pass. `"inverted": true` is no ring, yet changes what a polygon means.

**The flag.** `--ignore-member` takes one name, so a member that a server adds later is still refused. One refusal names up to ten members of an object, so that a user need not find them in turn.
The flag also overrides the search for rings among properties, which takes a list of townships for one. That search is kept as it is.

**Attempts to break it:**

- To ignore `properties` would have hidden `properties.exceededTransferLimit`. So known signs are read first, and no flag overrides them.
- A known name can hold anything, as in `"name": {"partial": true}`. On a collection a label must be text or numbers.
- A count below the number of features is not understood, and so is unknown.

**What a tester (a model) then found,** with GDAL 3.13, pygeoapi 0.23 and files made by hand. Every partial page of pygeoapi was refused, and its whole answers in GeoJSON loaded as borders.

- The list ignores underscores and looks into groups, and the test of coordinate systems did neither. So `spatial_reference`, `srs_name`, `metadata.crs` or `proj4` could name the Tokyo datum, and the border was read some 450 m off. 0.7.0 had refused two of those. The list now tests their values.
- `"status": 206`, a relation whose URI ends in `next`, and an offset in `links.self` passed. 0.7.0 had refused the first two.
- GDAL's JSON-FG with `-xyRes` was refused, and so was a `crs` that is a plain URI. JSON-FG's `place` still is, since it is a second border.

**Cost.** A file with its author's own member, such as `"surveyor": "Ann"`, used to load and now needs the flag. So does a whole answer with `"has_more": false`.

**Left.** A page with no sign, or one that says so in a `description`, is the same as a whole file of another region. So is a ring in a private notation among a feature's properties. Both show in `internal/geo/region/known_test.go`.
A user can also ignore a member that did matter.

**Tests.** `TestAnUnknownMemberIsRefusedByItsNameUntilThatIsIgnored`, `TestNoIgnoredMemberLetsAPageThroughThatSaysSo`, `TestAnotherCoordinateSystemIsRefusedUnderAnyKnownName` and `TestWhatServersSayOfAWholeAnswerIsUnderstood`.
