# A duplicate stays out of the log, and a repeat needs no iterator

## The problem

In 0.8.0 two copies of a save that were on their way together both went into the log. The one goroutine that applies then opened a Pebble iterator for the second, and scanned a key for each tenant.
The leader did that twice more, to sort the request and to read the verdict for its reply. So a late second brought hedges, hedges filled the applier, and that kept saves late.
With 200 tenants on eight machines, the ledger then stayed at 40,000 to 70,000 a second in two runs of three, with the applier 80 to 90% busy.

## Joining a duplicate

| Design | Result |
|---|---|
| The duplicate waits for its original's entry, and takes its result | Not safe, on paper. A leader that has been replaced can still hear the late acknowledgements of that entry. It would return a verdict that its successor erased before the duplicate was sent. It also needs a rule for each way in which an original can be refused |
| Join when a request is sorted | Misses the moment that matters. A new leader takes requests before it has applied the last one's entries, so their repeats look new |
| **Leave it out when its entry is made, and let its request wait for that entry** | Built. It waits as long as before, and is then answered like any repeat. If its challenge has no verdict by then, it goes into the next entry |

So the leader's set of challenges on their way is only a hint, and no rule of safety rests on it. The log's format and the applier's decisions are unchanged.

The costs: a request whose duplicate's original was refused waits for a second entry, with its other saves. And at a light load a request of only duplicates makes an empty entry, of 9 bytes and a frame.

## Answering a repeat

| Design | Result |
|---|---|
| A cache of whole verdicts at the leader | Not built. A second of the peak is 77 MB, a new leader would have none, and each erasure and expiry would have to clear it |
| A 64-bit digest stands for the id | Tried as a patch. Two challenges with one digest would share a verdict |
| **Every replica keeps a ring of where its last verdicts are, with their whole ids** | Built. It takes 104 bytes for each, and has no pointers. The body is read from the log, and passes the same checks for packing, erasure and expiry as before, so nothing has to be cleared |
