# A hole among the properties, or the rest of a download, was dropped

**Found by** a reviewer (a model), by reading, and the tester of timing and false passes (a model), on a cluster.

**How it showed.** A bettor was CONFIRMED in a hole that stood under `properties`, or under `metadata` with points of the compass. A page of zones that said `hay_mas` was taken as whole.

**Cause.** Properties were never searched for rings. Paging was known only by English names.

**Fix.** The properties of every format are searched as descriptions are, and the search knows points of the compass. For zones, a collection's unknown member is refused if it is true or a count, whatever its name.

**Cost.** A file that repeats its geometry in a property must lose that property. A hole that is described only in prose cannot be told from a description.

**Test.** `TestARingAmongPropertiesOrInADescriptionIsRefused` and `TestZonesThatMayBeOnePageOfSeveralAreRefused`.
