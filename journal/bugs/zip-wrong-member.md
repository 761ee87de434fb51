# Two members of a zip were taken for one

**Found by** an independent tester (a model) of verdicts.

**How it showed.** `--layer CO` read `co.geojson`, and `border.kml` was joined to `border.geojson`.

**Cause.** Members were kept by name in lower case, and layers were named without their extension.

**Fix.** Each layer is read from its own member, and keeps its extension where that tells it apart.

**Cost.** Such a zip needs `--layer`.

**Test.** `TestNoMemberOfAZipIsTakenForAnother`.
