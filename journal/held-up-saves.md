# A revocation stops the saves that are on their way

## The problem

Verdicts were saved as CONFIRMED 9 to 12 s after their verifier's revocation. They had been judged before it, and were then held up between the
coordinator and the leader. Only the sender limited a save's age, and a sender cannot take back bytes that it has sent.

## Options

| | Why not |
|---|---|
| The leader refuses a save that is older than some seconds | It rests on two clocks, and leaves those seconds open |
| A save is refused after any change to the catalog | One tenant that edits in a loop would stop every tenant's saves |
| A save lists its listings, and the ledger looks each one up | It is exact, but costs six look-ups and 72 bytes a save, and the ledger would have to read listings. It does not cover a leaked sealing key |
| The leader checks before it proposes, as it does for epochs | It needs no new format, but the leader must then know of every revocation that is in its log and not yet applied, across elections |
| **A save names a revision, which every replica compares with that of the last revocation when it applies the entry** | Chosen |

None of the others was built. The chosen one costs one comparison, and up to 8 bytes a save.

## How it works

Revoking a verifier or a shared key also writes the catalog's entry `lastrevocation/`. Only the operator can do either. A coordinator reads the revision that its
keys have reached before it opens a token, and its copy of the catalog is never behind its keys. So that revision is no later than anything the verdict was judged by.
A stale save gets retry-later. A challenge that already has a verdict still returns it.

## What it costs, and what it leaves

Each revocation refuses the saves of all tenants that are in flight at that moment, and those of a coordinator that has not yet heard of it.

An API key is not covered, since a submission needs none. A verifier that the survey sets aside is not covered either: that can happen again and again without an operator.
