# A page for three in the morning

## The problem

A reviewer (a model) found that the page on recovery named 14 commands and 19 flags, had no table to choose between `force`, `restore` and `recover`, and used shell functions that exist only in the one-machine rehearsal. `force` was on another page.

## Options

| Option | |
|---|---|
| One command that chooses and runs the procedure | Not built. It would have to stop services and move folders on other hosts, and the choice turns on what only the operator knows: which hosts will return |
| A block for each host | Not taken. A restore would change shells ten times |
| **One root shell on the survivor, with `ssh` loops** | Taken. Rare cases and all about backups moved to their own page |

CI still runs the page as written. `.ci/runbooks` gives `ssh`, `scp` and `systemctl` the meaning of a node's folders and process, so **no real systemd or sshd has run it**.
Writing it for real hosts showed that the old advice to rename the data folder fails where the manual says to mount a disk. The page now moves the folder's contents.

No flag was needless once the coordinators' proof had gone: `--without-coordinator` concerns their high-water marks, which stay.
The three procedures use 10 commands and 10 flags.

## A first use

A tester (a model) who had not read the code recovered a cluster from the page alone. It had five replicas, three coordinators and a SeaweedFS bucket, and about 20 checks a second.
Folders and processes stood in for hosts, so still no real systemd or sshd has run the page. Each case is one run, on four crowded cores. The force was not tried.

| Lost, with their credentials | Result | Returned verdicts |
|---|---|---|
| `l1`, which led, `l2` and `l3` | Restored on `l4`. `status` passed after 40 s | All 195 from before were in the export, with their numbers and outcomes. It verified against a kept verdict |
| All five | Recovered at the second try. `status` passed after 53 s | 10 were lost, all from the last 0.5 s. The export verified against the earlier one. A key that was revoked 0.5 s before the loss stayed revoked |
| Two stopped and then lost, a third, and the admin key. There was no load | Restored on `l3`. `api-keys recover` worked before any replica was replaced | The tenant lost none |

No command's message was wrong. The page needed these, and none changes a block:

| Where the tester guessed or went wrong | The page now |
|---|---|
| **`recover` was run on `l4`'s new host, and chose `l1`.** The page said so only after the step that cannot be undone. All five replicas then refused to serve, and advised bringing their folders back. Beginning again on `l1` worked | Names the host first, and gives the symptom |
| **The abandoned recovery's admin key still worked after the second.** Its replica's credentials did not | Says to look for such keys |
| The first command needs a replica's host, and none was left | Goes straight to the recovery |
| The loop of step 4 leaves out `l1`, though the survivor was `l4` | Says to name every other replica |
| Where `ca.pem`, `admin.key` and a lost `/etc/default/regioncheck-ledger` come from | Says so |
| How to give `recover` the coordinators' lists | Has the loop. It is not in the block, so that CI still recovers from the bucket's list alone |
| `find` fails on a host whose unit has never started, and `status` exits with 4 just after a recovery | Expects both |
| Old credentials, `lists.json` and the copy of `recovery.key` stayed on the hosts | Lists them for deletion |

**Left.** `recover` has no flag that chooses the replica, and its dry run does not name it. Either would be better than the page's rule.
