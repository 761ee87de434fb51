# A CONFIRMED that only its zones stopped was signed `no_device`

**Found by** the tester of verdicts and their figures (a model).

**How it showed.** The decision was `neither` with the doubt `no_device`, which never stops a CONFIRMED, and `explain` did not name the zones.

**Cause.** The decision gave the first doubt of all, and not the one that had stopped it.

**Fix.** Rule 7 signs `zones_unproven`, and lists every doubt. The four gates do the same for such verdicts. `Finding.Why` names the zones for an earlier rule's.

**Cost.** An ask with `near_km` and no device, in a region with zones, has 4 more bytes in its record.

**Tests.** `TestAConfirmedThatOnlyItsZonesStopSaysSo`, and two cases in `api/gate-cases.json`.
