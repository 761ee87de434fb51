# What a recovery must not undo, and the way back

## The problems

Scripts against release 0.3.0 showed each of these. The options were compared by argument, since none is on the path of a check.

- A key redrew a border 20 s after its revocation, through an upload that was already open.
- A restore brought back revoked keys and nodes, and dropped holds.
- One flipped bit in a follower's list of erasures turned one tenant's expiry into another's, and deleted that tenant's log.
- An erasure that no replica could list was acknowledged. The ledger did refuse it, but the client's repeat was answered from the saved receipt.
- A coordinator with a slow clock made a retention period apply at once, and gave eight nodes of ten expired certificates.
- A replica that was upgraded early converted its folder, and the documented way back did not work.

## Open requests

Cancelling a key's requests when the revocation arrives leaves a gap as long as the catalog's lag. So a change depends on its key's entry, and the ledger orders the two.
A read asks the ledger again after it has its answer, which costs one round trip that concurrent reads share. An ask looks only at the coordinator's copy of the catalog,
because a round trip for each would double the ledger's requests. That copy is at most 5 s old.

## Revocations and holds in a recovery

| Option | Against it |
|---|---|
| List typed revocations, and let coordinators apply them | The ledger would serve before they are applied, or a failure to apply one would stop every coordinator. |
| Have every reader also consult the list | Each kind of entry needs its own rule, and one that is missed is a hole. |
| **List a copy of the change's writes** | The ledger cannot judge them, so it needs one rule for a list that arrives late. |

The rule is that a write is skipped if its key has been given another value since. Revisions jump at a recovery, so what an operator does afterwards always stands.
A key that is as a listed change left it is dated by that change, and not by its own revision. Otherwise a late list brought back a node that had since been removed,
and could not revoke an admin key that a shorter list had created. The cost is that a late list cannot correct an entry which has been changed since in any other way,
such as the keyring. A restore asks for every list, so this needs `--accept-loss` or a force.

The first plan listed only revocations. That was wrong in three ways. A restore that revokes the old admin key, and lacks its successor, locks the operator out.
A node whose old certificate is revoked, and whose new one is not on record, cannot check in. A node's entry could also come back without the verifier's listing that belongs to it.
So new admin keys and all changes to nodes and shared keys are listed. That also lists an intruder's changes, hence `--erasures-only`.
That records them in the new ledger with no writes. At first it only skipped them, and the replica made them again from its own list as it started.
A watched server's removal is not listed, because the list is kept for ever and a server's name can be erased.

## Checksums

A new version of the list would have been cleaner, but 0.3.0 could not read it, and going back would need a converter. That release ignores unknown members, so each line gained one.
A line without it may be damaged in any way, including in that member's name. Refusing all such lines would undo the erasures in every list that 0.3.0 wrote.
So two replicas' copies that agree count as a checksum, and any other removal is named and not applied. A test flips every bit of a list.

## Clocks

Refusing changes from a coordinator whose clock is a few seconds off would let one bad clock block a revocation. Changes are dated by the ledger's time instead.
A retention period takes the later of that and the coordinator's, since a ledger of one replica has one clock. Certificates still carry the coordinator's time, so
it changes nothing when it is seven days off, and the node checks the dates too.

One case remains. With a single replica whose clock is far behind, verdicts are dated early, and expire early.

## Upgrading

A replica could convert at its first write, which needs a majority anyway. But opening a folder already rewrites its index and its list, and every later format would have to keep that rule.
So it does not open the folder at all until it hears a majority. The first try named its peers' release only now and then: it pinged first, and the old release hung up before its own version was read.
