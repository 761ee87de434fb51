# Every wager of a session failed before `upgrade finish`

**Found by** a reviewer (a model), by reading.

**How it showed.** At cluster version 1 each of a session's asks got `conflict`.

**Cause.** A session always sent `trigger`, which needs version 2.

**Fix.** After `conflict` it asks again without `trigger` and `previous`. It tries them at every check, so they apply as soon as the upgrade is finished. Letting the coordinator drop them was rejected: other callers would not learn that travel is unchecked.

**Cost.** One refused ask for each check at version 1.

**Test.** The last case of `api/session-cases.json`.
