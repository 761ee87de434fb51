# Second reading: continuous backups, and long histories

A reviewer (a model) who wrote none of it read the code behind each promise, for about a quarter of an hour, and wrote a test for each suspicion that held.

## Found and fixed

| Fault | How it would show | Fix |
|---|---|---|
| Lost pieces of the log were shipped again, but the list was not, and only it has the keyring | After a lifecycle rule or a slip, the age is 0 and `recover` finds no backup, until the next election | The leader counts its list's pieces each minute |
| The keyring was found through `holder.json` | One small damaged object stops a recovery from a whole backup | Every list in the bucket is read |
| A command did not wait for the bucket if any problem's text named `take-archive` | A damaged holder, a copied folder, or an old cluster that a recovery has replaced, answers an erasure that no recovery has | Only `ErrUntaken` does not wait |
| "Purged" needed a listing with no needless version at all | Under an object lock of any length, a busy ledger never finishes an erasure | Progress is by base, and the oldest objects are deleted first |
| `recover FOLDER --keep-authority` took the archive over | An old folder's ledger sweeps away the newer backup, with no question asked | It does so only from the archive's own backup, with no gap |
| `verify --complete` passed a period that ends after the checkpoint | Exports of a part let a tenant get a checkpoint at any past verdict, so a day's extract could stop before a refusal | It refuses |

The first four have tests in `internal/ledger/shipping_faults_test.go`, each seen to fail without its fix. The fifth is in `.ci/runbooks disaster`, and the sixth in `evidence`. Those two were run only with the fix.

My first fix of the third had no exception at all, which is simpler. But an erasure in a rehearsal succeeds in 0.5.1, and a drill holds it to that.
So between a restore and `take-archive`, commands still succeed without the bucket, as the runbook says.

## Read, with nothing found

None of these got a new test.

- A deposed leader's deletes are fenced by a read index, and names carry the term. Its late put can outlive "purged" by one sweep, a minute.
- Numbers after a recovery start from the clock, and a clock behind the backup's is refused.
- Shipping takes no lock that a save needs. Shipping, its key, waiting and groups are all gated on version 2.
- A manifest binds tenant, selection, tree, count and chains. The read-ahead is keyed by tenant, and removals are applied as a page is filled. The feed still hides origins from a regulator.
- Wrong guesses: that a partly expired group is skipped (the reader starts after the expiry), that joining a group changes a published snapshot (it is read again from disk), and that retry-later loses a new recovery key (the file is written first).

## Left open

- The leader believes the bucket's listing, and reads nothing back. A writer of the bucket can overwrite a piece, or add a name that claims later entries, and the age stays 0. Only `backup fetch` shows it.
- A new leader that cannot reach the bucket counts the age from its election. The alert for a failing archive covers that.
- An extract with no `--to` is complete only up to the time that `verify` prints, which its maker chooses.
- No drill has enough tenants to form groups, so groups meet restores and purges only in package `store`.
- The drill `archive` did not finish with these fixes. Twice, on three crowded cores, it was still in its first phase when I ended it after 200 s. The backup's author saw that stall with shipping off.
