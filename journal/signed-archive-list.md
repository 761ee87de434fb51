# Signing the archive's list

## The problem

[A tester (a model)](review-lasting-changes.md) saw that the archive's copy of the list had only a checksum. A key that writes to the bucket could add an admin key through `restore --archive`, or an erasure that a restored replica applied by itself.
280e8bc2 had that format, and no release did. The options were compared by argument. None is on the path of a check.

## Who vouches for an object

| Option | Against it |
|---|---|
| A MAC under a shared key | Replicas cannot read the keyring. A new secret would need its own rotation. |
| The certificates that the backup's catalog has on record | A leader that joined later rewrites the whole list, and so is vouched for only by itself. |
| The authority's id in the nodes' entries | It has 48 bits. |
| **The leader's node key, checked against the authority and the role** | `recover` must open the keyring to learn the authority. |

The signature covers the object's name, which has the ledger, the history and the revisions.

| Case | What happens |
|---|---|
| Another cluster, a verifier, a changed byte, a new name | It is refused and named. |
| A revoked replica | It is refused if the credentials, the backup, a given list or a sound object has the revocation. |
| An expired certificate | It counts, since `recover` may come years later. It does not if it had expired by the backup's last listed change, or by the issue of the reader's own certificate. |
| An ordinary rotation or replacement | The leader writes the whole list again in each term, and with each certificate. An object that fails and adds nothing is not named, or each later restore would need `--accept-loss`. |
| An authority or a recovery key that came after the backup | `recover` has nothing to verify with, and needs `--archive-ca`. A keyring in the archive cannot vouch for itself, since anyone can encrypt to a public key. |
| A piece is deleted from the middle | The gap is named. Pieces used to skip the revisions that listed nothing, and now join up. |

## What a signature does not give

- **Freshness.** Deleting the last pieces looks like a ledger that listed no more. Only a node's own list shows that.
- **Safety from a stolen replica**, which has both keys, unless something that survives records its revocation.
- **A reason to apply every change unasked.** That was wanted, so that a revoked key stays revoked without `--archive`. But `restore --erasures-only` leaves out only the changes that it is shown,
  and the replica would then bring an intruder's back from the bucket. Deleting the end could also keep a key's creation and drop its revocation. Taking only revocations could end the last admin key, and not add its successor.

A replica that `recover` has made has a new authority, so it can verify none of the old objects. It logs those that have anything new. Before, it took their erasures. The runbook already gives `--archive` to `recover`.

## Two small fixes

`status` named suspended servers to a key that may only monitor. That key is now told only that there are some.

A late list suspended a server that its tenant had enrolled with new terms since. Any later edit could have counted, but a new label says nothing of a lost region. So a server now keeps the revision of the last enrolment that changed it, and the terms that it left out.
An enrolment that changes nothing is still not dated, since a list that is enrolled daily would rewrite every server. After that, a late list suspends it.
