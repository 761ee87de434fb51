# A circle was dropped from a border or a zone

**Found by** a reviewer (a model), by reading, and the tester of timing and false passes (a model), on a cluster.

**How it showed.** A zone was a polygon and a point with a radius. A bettor at the circle's middle was `proven_clear`.

**Cause.** Points were passed over as labels.

**Fix.** A point with a radius is refused, and any other point is noted. Circles are not drawn, since tools differ on the radius's unit.

**Cost.** Such a file must be edited.

**Test.** `TestAPointWithARadiusIsRefusedAndAnyOtherIsNoted`.
