# Keeping the backup on time beside a bucket that drops requests

**The problem.** With an eighth of the bucket's requests left unanswered, the backup was 11 s behind at the median and 45 s at most. With an erasure every 30 s it reached 369 s. A tester measured that on real processes.
There were two causes. A round is four requests in a row, and each that hung cost 10 s and then a pause of 3 s. And an erasure has the log packed within seconds, shipped or not. That leaves a gap which only a new base closes, and a base needs dozens of requests in a row.

## Requests that hang

| Option | Why, or why not |
|---|---|
| Shorter timeouts | A store that takes 3 s for every request would never be used at all |
| Hedge reads, and give small pieces a short first try | The tester's trial: 7 s at most. But at 18,000 verdicts a second no piece is small, and one of 4 MB that hangs costs 26 s. Deletes and other puts still hung for a minute |
| **Hedge every request in the transport** | Chosen. One place, and every chore and command gains |

A request that has stood still for 0.5 s is sent again beside the first, up to seven times. The delay does not double: by arithmetic four losses in a row come twice an hour, and would then cost 7.5 s in place of 2 s.
Two things keep that from harming a slow store or link. Sending any part of a body counts as movement. And the delay is at least twice what that kind of request has lately taken, a large body's timeout included.
At first a small request's timeout counted too. The next of its kind was then never repeated in time, and a second reader saw the lead move for that while half of everybody's requests hung.

On a link of 2.8 Mbit/s the kernel's buffer hides a body's movement. The first piece of 8 MiB was sent seven times, and took 42 s or ran out of time. The next was sent once, in 31 s.

A first version also waited for the start of the answer's body. That hid the error for a store which ignores ranges and then stalls, and was taken out. So an answer that stalls after its headers still costs a timeout.

## Packing before shipping

| Option | Why, or why not |
|---|---|
| Hold back the leader's packing | The trial's. A follower that has packed further then leaves the gap as soon as it leads |
| Record the backup's end in the ledger | An entry every 2 s, which itself has to be shipped |
| **Announce it** | Chosen. It needs cluster version 5. Until then a follower waits 4 s after an epoch's comparison, as before |

The wait ends when the backup has stood still for 20 s, the log is eight windows long, or a pack is due on a disk that is short. A second reader added the last: a backup that moved, but more slowly than the log grew, could otherwise fill a small disk and stop the saves. The trial had ten minutes, and the first version here had one. Both keep erased data on the disks for that long whenever the bucket is down, and an existing test rightly failed.
After a longer outage the gap is there until the next base, which hedging makes quick.

Waiting for the next round made each purge up to 2 s later, and a burst of erasures was then purged in fewer steps. So a packer that waits with removed data asks for the round at once.

## Results

The tester's script, on a crowded machine, with an eighth of the requests unanswered. The figures before are the tester's.

| | Median lag before | Worst before | Median now | Worst now |
|---|---|---|---|---|
| No erasures | 11 s | 45 s | 1 s | 3 s |
| An erasure every 30 s | | 369 s | 1 s | 3 s |
