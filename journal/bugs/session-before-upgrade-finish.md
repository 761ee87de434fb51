# Every wager of a session failed before `upgrade finish`

**Found by** a reviewer (a model), by reading.

**How it showed.** At cluster version 1 each of a session's asks got `conflict`.

**Cause.** A session always sent `trigger`, which needs version 2.

**Fix.** After `conflict` it asks again without `trigger` and `previous`. It tries them at every check, so they apply as soon as the upgrade is finished. Letting the coordinator drop them was rejected: other callers would not learn that travel is unchecked.

**Cost.** One refused ask for each check at version 1.

**Coordinators of 0.5.1** cannot serve a session. That breaks no upgrade: sessions came with 0.6.0, so nothing that works with 0.5.1 uses one. To repeat an ask without `previous` after any `bad_request` would turn a mistake in an ask into unchecked travel.

**Test.** The last case of `api/session-cases.json`.
