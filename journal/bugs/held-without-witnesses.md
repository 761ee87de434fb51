# With no witness left, a short loss of the ledger held a coordinator for good

**Found by** a second reader (a model) of the ledger's fixes. A developer (a model) showed it on a cluster.

**How it showed.** All verifiers and one coordinator were dead, and the replicas froze for 3 s. The other coordinator then answered no read and took no change, so no replacement could be enrolled.

**Cause.** After [an absence](../durable-witnesses.md#a-coordinator-that-was-absent), only other nodes' marks could show that the ledger had not gone back.

**Fix.** The ledger can show that too. Its epoch ends whenever most replicas start at once, and a replica that wakes from an old memory has lost time. So after 3 s without the witnesses, the client has the leader commit an entry.
It goes on if that entry is in the epoch that it last trusted, and at most a second behind its own count of the time. The request is a new kind, which a leader of 0.5.0 refuses, and then the wait is as before.

| Option | Why not |
|---|---|
| Let only the catalog through | A catalog that went back has revoked keys, and a change to it makes a second history |
| Go by the epoch in announcements | A new leader announces the old epoch until it has ended it |
| Ask the ledger first, and the witnesses only if that fails | Most replicas could wake from old memories and take the time from one that kept running. Witnesses notice that, so they get the first 3 s |

On a cluster, reads and changes returned 4 s after a pause or a cut. Before, they had not after 20 s.

**Cost.** Where 0.5.0 waited, one rollback can now be served: most replicas wake from old memories without losing a second of the ledger's time, and no verifier answers for 3 s.
That needs a snapshot under 2 s old, or the time of a replica that kept running. It was found by reading, and not tried.

Most replicas must now also [have kept running](running-replica-resumes-a-forced-history.md).

**What cannot be had.** After a restart of most replicas the coordinator still waits for `--without-witness`. The dead coordinator may have been given a verdict, and the replicas' machines put back. Every node that can be asked then holds what it would after a plain restart.

**Test.** `TestWithNoWitnessAClientGoesOnOnlyIfTheLedgerHasKeptRunning`.
