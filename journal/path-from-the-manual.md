# A check's path, from the manual alone

## The problem

The path from an ask to its verdict had been changed in many steps, each of which mended only its own page. Nobody knew whether the manual still told it rightly as a whole.

## The trial

Before 0.8.0, a tester (a model) who had seen no code and no journal read the README and followed its links within `docs/`. It wrote down the path, with the roll call and every sync, and only then read the code at a7135731. It ran no cluster.

It had the six steps in the right order, and found all three files that are synced. It was right that an ask writes nothing, and that nothing is saved before the roll call has settled.

| From the manual | The code | Mended in |
|---|---|---|
| The roll call ends, and then the reports are judged | They are judged while the calls are out, and again if one is discarded (`coordinator/turn.go`, `rollcall.go`) | architecture |
| A late verifier may be left out. That was a guess from the label `late` | It is, after 20 ms, if the verdict is CONFIRMED with and without it | architecture |
| A replica syncs twice, in an unknown order | Both at once, with a copy of the write in the mark. In turn above 96 KiB (`replica/disk.go`) | architecture, ledger |
| Unknown: whether the leader's own sync is needed | It is, since a replica applies only what it has synced | architecture, ledger |
| Unknown: whether the coordinator syncs for each verdict, and whether the index is synced | Callers share one write (`keep.go`), and the index has no log and no sync | architecture, ledger |
| The leader sends to every follower. The pause of 75 ms above 13,000 a second had no cause | Followers pass entries on, in two branches or a chain. Only the developers' page said so | ledger |
| The glossary puts "roll call" in the code, but the architecture "calls the roll" | One thing, with two names | architecture |

The silence about syncs had a cost for operators. The table of slow stages sent them to the network for a slow `save`, which also includes the coordinator's sync. For `sync` it named one disk of a replica's two.

## Other stale text

| Page | Said | Is |
|---|---|---|
| operations | The peak needs four coordinators in each zone | The sizing, to which it linked, says two |
| operations-upgrade | Gates need no upgrade | They keep working, but take a doubted CONFIRMED |
| apps, auditor | P-256 keys and manifests wait for `upgrade finish` | That was an earlier upgrade's. Every running cluster has both |
| The coordinator's rules | Each tenant reserves 25,000 saves, and a budget starts just under the service | [The counted queue](counted-queue.md) replaced both |
| The map of the code | | Ten packages were missing |

A link to a page that is rewritten for each release, such as the upgrade's, goes stale without breaking. Name the cluster version instead.

## Checked, with nothing found

Every `regioncheck` command and flag in the manual and in the changelog of 0.8.0 is in `--help`, and none of 0.7.0's has gone. The changelog's breaks in behaviour were not run.
