# Recovering a cluster from a backup

## The problem

Release 0.1.1 told operators to keep a replica's and a coordinator's credentials beside the backup. Those expire after a year, and
`nodes rotate` or a rotation of the authority makes the kept copy useless. Nothing could replace a lost admin key.
The options below were compared by argument: none has a cost worth measuring.

## What opens the keyring

| Option | Against it |
|---|---|
| Copy the coordinators' credentials into each backup | The backup would give away the signing key |
| Derive every shared key from one seed | A rotation after a theft of the seed would change nothing |
| Reuse the audit key | It is brought out for every signing rotation, and its thief would gain the signing keys |
| **One more reader of the keyring** | A second file to keep offline |

The keyring was already encrypted once for each coordinator, so every later rotation reaches the recovery key with no new mechanism.
The proof that earns an admin key is derived apart from the decryption key, so a coordinator never sees what opens a backup.
It is not stored as an API key, because the rule that protects the last admin key would then count it.

## Which authority the recovered cluster has

Keeping the backup's authority would spare clients a new `ca.pem`, and verifiers new credentials. But that authority may have expired,
or been revoked after a theft, and verifiers that renewed since the backup are not on its record. Each case needs its own path, and the
operator must know which applies. So `recover` always makes a new authority and sealing key. It has one path, it needs no proof that the old
cluster has stopped, and it can be rehearsed. `restore` remains for when only the ledger's disks are lost.

The signing key is kept, because a new one needs the audit key, and the recovery key must be enough.

## Full disks

A replica with under 256 MiB free used to stop. With equal disks all stop together, and take reads, `/v1/keys` and backups with them.

| Option | Against it |
|---|---|
| Serve reads from one stopped replica | They would not be linearizable |
| Only the leader refuses writes | When the leader has the largest disk, its followers fill to the end and fail |
| **A full replica votes, and stops its log from growing** | It must still take the entries that a new leader needs committed |

So a full replica refuses proposals, drops appends beyond 16 MiB in a term, and hands over if a majority has room. That alone fails
when other files fill the disk to the last byte, since opening the store writes. A 64 MiB file is held in reserve, and deleted then.

## Pinning the released formats

The stored certificates expire, and Go's clock cannot be set for a test that uses real sockets. So the tests give the stored nodes
certificates from a new authority. A fleet checkpoint needs 10,000 verdicts, so the sample gets its own from the jump in sequence numbers at a restore.
