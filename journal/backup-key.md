# A key that only backs up

> This key did not land, so the product does not have it. See [what was kept](refused-work.md).

## The problem

The archive's backup needs no credential. But a cluster with no bucket ran `regioncheck backup` from cron with a replica's credentials, which can vote, force a recovery and write an admin key into the ledger.

## Options

They were compared by argument, by a tester (a model), and only the last was built.

| Option | Against it |
|---|---|
| A fourth role, enrolled as a node | Nothing runs that would renew its certificate, and a rotation of the authority waits for every node |
| An API key that earns a short-lived certificate for the replicas | Revoking the key does not end the certificate, and every listener must know the role |
| **An API key, whose reads a coordinator's worker passes on** | The bytes cross the worker, as base64. It needs a leader and a coordinator |

Expiry, revocation and their survival of a restore come with being an API key. The machine needs no route to the replicas. Copying survivors with no leader is a recovery, and still takes a replica's credentials.

Coordinators gained the right to read committed entries, snapshots and packs. They could already read every verdict and the whole catalog.
An admin key is refused, since its reading of verdicts must show in each tenant's log of changes. A backup does not show there, as before. The key reads every tenant's verdicts, as the folder does.

## Not measured

Its speed against a replica's credentials, and its cost to checks. A dead replica, or a pack that is archived while it is being copied, costs the command 15 s.
