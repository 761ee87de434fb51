# One way for a change to outlast a restore

## The problem

A tester (a model) corrected a border after the last backup and restored with every list. The old border was back, and a prover 850 km outside was CONFIRMED.
Nothing was broken in the lists: the upload had never asked to be in one. [Earlier rounds](lasting-changes.md) had met the same bug for revocations, holds, drains, retention periods and removed servers,
and had each time added a call. There were 21 calls of `Outlast` and 14 of `Redo.List`, beside the removals that the ledger lists itself. 8cff8e7d last had `Outlast`.

The options were compared by argument. None is on the path of a check, which only asks whether two empty maps are empty.

## Who decides what is listed

| Option | Against it |
|---|---|
| Add the two missing calls | The next change forgets again. |
| Copy every write | Uptime is written every few seconds, and servers' names are subjects. The lists are kept for ever. |
| A flag on the change, to opt out | One change writes both kinds of thing: an erasure also writes a receipt. A no-op write of the keyring would have unlisted a node's removal. |
| Make every change a typed command, and replay those | Lists of three releases hold copies, and 0.5.1 must read what is written during an upgrade. Both would have stayed. |
| **The kind of each write decides, and the default is a copy** | A new kind that names a subject is listed unless it opts out. A test pins the kinds that are copied. |

`Update` builds one record from a change's writes. A kind is copied, is `Unlisted`, or has a rule that turns its writes into a `Redo`. Tenants, tenants' API keys and `nodes rotate` became lasting with no line of their own.

Two things did not fit a kind's rule. The keyring is encrypted, so its one writer lists what a change revokes, and the end of a node needs to know why it ended. Erasures and expiries keep their own member in a list,
because the ledger must fit each to a log that has lost verdicts. All travel in the same files and are applied by the same code.

## Borders

| Option | Against it |
|---|---|
| Copy the region's entries | A version would be dated before the restore, though checks after it had used the old one. A shape that is missing would be the current one, for every reader to trip over. |
| List every shape | A tenant can have 256 MiB, and a replica reads its whole list back every few seconds. |
| List only hashes, and refuse | Every border would need a person, though most are a few kilobytes. |
| **List the hash, copy a shape of up to 64 KiB, and make a new version** | A larger one needs an upload. Until then asks are refused. |

A first draft listed the redone upload again. After a second restore it then came after a later, large upload, and ended that refusal with the wrong border. So a redone border is not listed, and keeps the revision of its first change.
A seeded test plays random uploads and withdrawals, and requires the last border or a refusal.

## Servers

A server's terms cannot be listed, since an erasure must reach its site and addresses. The list has a hash of the name and one of the terms, 38 bytes for each server that is edited.

The first design removed a server whose edit was lost, as is done for a lost key, so that the rules of states needed nothing new. An old script failed at once: the server was proven outside, and the restore ended its alarm.
Its tenant could not repeat the edit either. That design is in b8351462. The server is now suspended: it keeps its record, its asks are refused, and the time is an excuse of its own.
At first any edit ended the suspension, but changing a label says nothing of a lost region. Now only the lost terms, a whole enrolment or a removal does.
`status` names such a server and still succeeds, since the cure is the tenant's and the operator's runbook waits for `status`.

## Old copies of the lists

The last round called this unfixable, since the restore reads the same bytes whether or not there was a later erasure. But the coordinators and the bucket usually survive.

- **A coordinator** follows the listed entries through the calls that it has for the catalog. Its catalog reads nothing of a recovered ledger until that has what it lacked. Writing the copy before a change is answered
  would have put a coordinator's disk on the path of every read of the catalog, so it follows by a moment.
- **The archive** gets objects that never change, named by history and revisions, from the ledger that holds the claim. A backup that runs all the time can write its pieces in the same way, and a change can then wait for `ListArchiver`.
  They were not authenticated at first, and are [now signed](signed-archive-list.md). A replica takes only erasures and expiries from before the recovery, and `restore --archive` takes all.

## Backups

A replica that is cut off and one that is the last survivor look the same from their machine. Hearing a coordinator does not tell them apart, since one may be on the same side of the cut. So the operator says which it is, with `--survivor`.

`recover` refused a backup and its recovery key, and asked for five files. Copying them at each run would have read every list, page by page, every few minutes. But a log that a leader has confirmed already holds all that they do.
So the backup notes that, and copies the lists only when there is no leader. `restore` still asks for the replicas' own, since its nodes have survived. So does `recover`, once it is given any of them.

## Verdicts that a restore removes

A restore applied a later expiry before anything had counted the backup's last verdicts, and a past day's statement changed. It now counts them first, on the backup's content, while it serves nobody.
