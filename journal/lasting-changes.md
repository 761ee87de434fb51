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
and could not revoke an admin key that a shorter list had created. That rule alone was not enough: see [the next section](#a-list-that-arrives-late).

The first plan listed only revocations. That was wrong in three ways. A restore that revokes the old admin key, and lacks its successor, locks the operator out.
A node whose old certificate is revoked, and whose new one is not on record, cannot check in. A node's entry could also come back without the verifier's listing that belongs to it.
So new admin keys and all changes to nodes and shared keys are listed. That also lists an intruder's changes, hence `--erasures-only`.
That records them in the new ledger with no writes. At first it only skipped them, and the replica made them again from its own list as it started.

## A list that arrives late

After `--accept-loss` or a force, a list can arrive when the cluster has been running for days. The copy was then skipped wherever anything else had written its entry.
A renewal kept a revoked verifier in the cluster, a new coordinator kept a revoked signing key alive, one use kept a revoked join token, and any hold undid a least age.

| Option | Against it |
|---|---|
| Let the ledger merge the members of an entry | The keyring is encrypted, and a node's new certificate is in no list. |
| Keep an entry for each revocation, which every reader consults | Coordinators hold those for ever, and a revoked key that is in use needs a successor. |
| **Keep the copy, and also list what the change means** | A coordinator acts a moment after the ledger serves, and each kind needs a few lines. |

The meaning is one more write in the listed copy, to a key of the kind `redo` that the change itself never writes. So only a ledger that has lost the change gets it, and the ledger's one rule always lets it through.
A coordinator acts on it and deletes it. When the copy has applied in full, as in a restore with every list, there is nothing to do.

| Change | What it means |
|---|---|
| A node is removed, replaced or revoked | The node that joined with that first certificate ends, whatever keys it has now. A successor with its name stays. |
| A shared key is revoked | It is revoked, and replaced first if it is in use. A signing key's successor comes from the listed keyring, with its endorsement. |
| The recovery key or a retention period is set | It is set, if the one that it replaced is still there. |
| The audit key is replaced | It is replaced with the listed endorsements, unless it has been replaced since. |
| A fleet's join token is revoked | It is deleted. |
| A node's join token is withdrawn | A node that has joined with it is removed. |
| A watched server is removed or gets another key | A server with that name and key is removed, unless it has been enrolled again since. |

Holds needed no such thing. Each now has its own entry, and no longer rewrites the least age.

Three cases wait for the operator, and `status` names them. An authority that still certifies nodes is not revoked until it has been rotated, because that would lock every node and client out.
A signing key whose successor cannot be opened, or was endorsed by another audit key, is revoked at once, and its successor needs an endorsement.
A new audit key waits if a signing key has been endorsed since by the old one.
A certificate that `nodes rotate` retired is refused, but its renewals are not. That command is no defence against a thief, who could answer it too.
Ending the renewals would also lock out a replica that the operator had restored from its old credentials.

At first a watched server's removal was not listed, since its name can be erased. But a restore then gave a stolen agent's key its power back. The list now has 12 bytes of a hash of the name and the key.
A hold's label stays in the lists. `audit changes` keeps it for ever too, and the subject's hash beside it is the one that an erasure keeps, so the manual says to put no names in labels.

## Memory

A replica kept every listed change in memory, and a set of all their ids. It now reads them from its index, and appends to its list by revision.
With 100,000 holds in a list of 36 MB, what stays in memory fell from 48 MB to 0.1 MB. A start still reads and writes the whole list once, which took 1 to 2 s on a busy machine.
Erasures and expiries are still held in memory, since every read applies them.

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
