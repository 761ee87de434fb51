# Signing out and in cleared `impossible_travel`

**Found by** the tester of the libraries (a model), on a cluster.

**How it showed.** A bettor was refused for impossible travel, signed out and in, and was `near` at the new place 2 s later. The wager example never sent `previous` at all, and let a bettor go back to an earlier session after a later check had failed.

**Cause.** The previous verdict lived only in a session, which could neither be given one nor hand it back.

**Fix.** A session takes a store, which it loads before each check and saves after it. A token that is handed over at sign-out was the first idea, but a crash, a second backend or a second phone would lose it. A failure of the store fails the check. The guide and the examples use one.

**Cost.** A read and a write of the tenant's store for each check. A tenant must supply it, since coordinators hold nothing about a subject.

**Test.** The cases about a sign-out and a store in `api/session-cases.json`, and `wager.test.ts`.

**Later.** A session that was given no store still forgot. [It now requires one](../session-store.md), or an explicit none.
