# A store that lagged turned travel off

**Found by** the tester of clients (a model). No release had it, since the store is new.

**How it showed.** A session read `previous` from a database replica that was 2 s behind. It passed a jump of 22 km in a second, although it had just had the earlier verdict.

**Cause.** A session took a save that returned no error for one that a load would show.

**Fix.** It loads once more after each save, and fails the check if the store still has the earlier value. That also finds a save that changes no row.

**Not chosen.** To send the session's own token when the store's is older. That helps no other session, and would bring back a place after the tenant had emptied the store for an erasure.

**Cost.** One more load for each check. A store whose lag shows only to other connections is not noticed.

**Later.** [A swap](../session-store.md) has replaced that load.

**Test.** "nothing passes, and no check is repeated, while the store is behind", in `api/session-cases.json`, which all three languages play.
