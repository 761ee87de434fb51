# Zones that a restore lost were not named, and ended exports

**Found by** an independent tester (a model), on a cluster.

**How it showed.** After the restore `status` passed, a restarted coordinator refused every ask, and the others signed verdicts that no export could support.

**Cause.** The lists brought back the layer, and not its large shape.

**Fix.** Each change of zones is also listed by its region. A recovery then marks a layer with no shape as lost, so `status` names it and every coordinator refuses asks there, and it forgets the versions that have none.

**Cost.** Asks stop until the zones are uploaded again, or removed.

**Test.** `TestZonesThatARecoveryLostAreNamedAndRefusedUntilTheyAreUploadedAgain`.
