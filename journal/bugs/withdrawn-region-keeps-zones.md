# The zones of a withdrawn region could not be removed

**Found by** the tester of claims, a model.

**How it showed.** After a region's last version was withdrawn, `region zones remove` said `unknown_region`. The zones came back with the next upload of that name.

**Cause.** Every change beside a border required the border.

**Fix.** Zones that exist can always be removed. They still outlast a withdrawal, so that replacing a wrong border clears nobody.

**Test.** `TestTheZonesOfAWithdrawnRegionCanBeRemoved` in `internal/node`.
