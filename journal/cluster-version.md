# The cluster version

The upgrade from 0.4.0 stopped all verdicts for about 10 s, and going back restored a backup and lost what came after. The cause was small: two messages had gained fields.
Nearly every fix in 0.6.0 changes a format too. So the cluster now has one version, and [a program writes only the active one](../internal/README.md#changing-a-format).

The constraint was that 0.5.1 cannot be changed. It knows of no versions, and each of its decoders either refuses extra bytes or drops unknown fields.

## Where the version lives

| Option | Result |
|---|---|
| A row of the catalog | A replica of 0.5.1 would store it, go on under the old rules and fork |
| A new kind of entry alone | 0.5.1 stops at it, but no longer once it has been packed away |
| A new kind of entry, and a row that applying it writes | Coordinators get it with no new request, and a change can depend on it. Still nothing stops 0.5.1 after packing. |
| **That, and the first byte of everything that 0.5.1 already checks** | Built |

0.5.1 checks a version in five places: the state file, the snapshot, `backup.json`, `node.json` and each frame. Each now holds the cluster version plus a constant. So 0.5.1 refuses with its own words, and so will every later release, with no new code.

The state file is written before the entry is, and not when it is applied. 0.5.1 takes an index that it cannot read for damage, and rebuilds it.

## How peers agree

| Option | Result |
|---|---|
| Negotiate on each connection | State for each link, and a relayed request, a token or a note crosses several. Not built. |
| **Each node keeps the highest version that it has heard of** | Built. It is one atomic integer on the node's identity. |

This is sound because nobody hears of a version before all support it. It also gave three things for nothing, since a leader that has heard of a later version than its log's proposes it first:
a new cluster starts at 2 from its credentials, `finish` only tells the leader, and a force or a restore cannot take a cluster back.

A force used to turn every unconfirmed entry but saves and changes into nothing. It keeps a raise, since the changes after it count on its revision.

## Finishing

Nodes state their release in the query of their check-in, which 0.5.1 ignores. Beats and announcements were no use, since 0.5.1 refuses extra bytes in both.
Keeping the release in the catalog would have let a node that is off count. But it may have been put back to 0.5.1 since, so only a check-in that came after the request counts. That costs up to 3 s.

A node can still go back between its check-in and the entry. The replicas are asked again last, and the leader's frames change before the entry is sent, so such a replica never has it in its log.
It is shut out, `status` names it, and it works again when it is upgraded. If most replicas go back in those milliseconds, the ledger stops until they are upgraded.

A coordinator refuses the check-in of a node that is too old, only so that the node logs the cause. 0.5.1 logs one failure a minute, so a coordinator that is down can delay that line.

Only [a drained verifier](bugs/finish-needs-every-verifier.md) may be off.

## The pause in verdicts

    go run ./lab/promises local --dir /tmp/run --scenario upgrade --previous PROGRAM-OF-0.5.1

It prints the longest time without a new verdict in each phase, at about 150 challenges a second. The mark is 300 ms. In the first five runs, all 17 nodes and the clients shared four cores of a busy machine.
The last two, of 8263320f, had [a virtual machine with 32 cores](performance-0.6.0.md#method) to themselves, on a host with other guests. A third was planned, and had no time.

| Run | The machine's load | Before | Forward | Back | Forward again | Finishing |
|---|---|---|---|---|---|---|
| An earlier drill, which ran out of time | 410 to 530 | 40 ms | 85 ms | 191 ms | 650 ms | |
| Before the fix below | about 100 | 46 ms | 99 ms | 346 ms | 166 ms | 66 ms |
| After it | about 90 | 56 ms | 107 ms | 147 ms | 67 ms | 52 ms |
| After it | about 110 | 37 ms | 85 ms | 91 ms | 147 ms | 339 ms |
| After it, beside a whole run of CI | about 480 | 47 ms | 466 ms | 2,383 ms | 136 ms | 90 ms |
| On its own machine | nothing else | 51 ms | 81 ms | 58 ms | 68 ms | 57 ms |
| On its own machine | nothing else | 51 ms | 78 ms | 64 ms | 74 ms | 54 ms |

Every check got its verdict in every run. **On its own machine, both runs met the mark in every phase, with 81 ms at most.** On the busy one, only one run of five did. No upgrade has been timed at the peak, or with distance between the nodes.
In the fourth and fifth runs' long pauses no leader changed and no replica was starting, and saves waited at every coordinator while some reads were answered. That fits a stall of the shared disk, which was not measured.

In the 346 ms, and in the 166 ms, the lead had gone to a replica that had just caught up. A replica [serves nobody for its first second](durable-witnesses.md), and said that it was fit to lead meanwhile.
Now it does not. 0.5.1 still does, so a leader also waits that second before it trusts a peer's word. Between two replicas of 0.5.1 the pause can still reach a second, if they are restarted less than a second apart.

## Wrong guesses

- The first drill made changes through every coordinator, and a backup, at 27 points. It ran out of its five minutes, mostly because each backup waits up to 15 s for a purge.
- With the default window the drill's last erasures stayed in the archive, since a purge waits five minutes after a burst. That looked like a bug of the mixed releases, and was the drill's.
- `backup lists` seemed to be only for going back to 0.4.0. It is also the only way to check a list, so it stays.

## What was deleted

A replica no longer waits for a majority before it converts a folder of 0.4.0, a backup of 0.4.0 is added to and not moved to `version-4`, and verifiers hold nothing back from coordinators of 0.3.0 and 0.4.0.
The drills of that upgrade and its way back went too. Commit 8cff8e7d has them all.
