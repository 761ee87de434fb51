# A second reading of the ledger's last changes before 0.6.0

> This reviews work that did not land as a whole. The `backup` key and its faults are not in the product. See [what was kept](refused-work.md).

A second reader, a model, read the changes from 217042ec to 88fe700c in the ledger, the coordinator, the node, the command line, the stored releases' tests and the API.
All of this is by reading, except the last section. The stored 0.6.0 data was not read.

## Found, and not fixed

- **A `backup` key can stop packing.** Each read of a file other than the snapshot, even of one that does not exist, holds a replica's packing for 2 s (`engine.chunk`).
  That took a replica's credentials before. Now a key that repeats such a read at each replica keeps the log growing, and erased data in it, until the key is revoked.
  An honest long backup needs the same pause, so a bound needs a design and a test under load.
- Reads for a backup are not throttled at the replica, as other reads are. Their cost to checks has not been measured.
- A replica's name that is unknown in `/v1/backup/{replica}` waits for the request's deadline, and gets no quick 404.
- Before `upgrade finish`, `verify` says "Ask for a new extract", which cannot help.

## No fault found

| Change | Why it holds |
|---|---|
| The `backup` scope | It implies no other, no tenant's key can have it, and it needs version 2. A file's name is `snapshot`, or hex digits and a fixed suffix |
| Coordinators read entries and files | Only applied entries are served. `TestLimitsAndRights` gave up that one refusal, and gained three |
| The worker's own mark | A refused reply is asked for again with the latest mark, which then admits it |
| `Store.Honours` from memory | It needs the same whole mark, of an applied command after the snapshot. All else goes the old way |
| An owed repeat skips the ledger's time | If nothing is found, the new save is judged for expiry, and that path still looks for a verdict that was set aside |
| A verifier's means start again | Only a budget changes, and the divisor stays above zero |

## Run

The case of [the stalled worker](bugs/stalled-worker-stops-ledger.md) failed at its last assertion, as expected, in 100 runs of 100.
