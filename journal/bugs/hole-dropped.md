# A hole among the properties, or the rest of a download, was dropped

**Found by** a reviewer (a model), by reading, and the tester of timing and false passes (a model), on a cluster.

**How it showed.** A bettor was CONFIRMED in a hole that stood under `properties`, or under `metadata` with points of the compass. A page of zones that said `hay_mas` was taken as whole.

**Cause.** Properties were never searched for rings. Paging was known only by English names.

**Fix.** The properties of every format are searched as descriptions are, and the search knows points of the compass. For zones, a collection's unknown member is refused if it is true or a count, whatever its name.

**Cost.** A file that repeats its geometry in a property must lose that property. A hole that is described only in prose cannot be told from a description.

**Test.** `TestARingAmongPropertiesOrInADescriptionIsRefused` and `TestZonesThatMayBeOnePageOfSeveralAreRefused`.

**Other notations and languages.** A descriptive member such as `metadata` is also refused for a run of numbers that ends with the pair that it began with. See `TestARingInANotationOfItsOwnIsRefused`. Pages in any language now have [one rule](page-taken-for-whole.md).

**A bug of the fix,** found by a tester (a model). A table of years and populations was refused as a ring. Lists that run from one year to another are now passed over (`TestATableAmongThePropertiesIsNoRing`).
Townships such as `1N 68W` read as places, and need [`--ignore-member`](../known-members.md), which came with a list of known members.

What is left shows in `internal/geo/region/known_test.go`.
