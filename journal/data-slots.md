# Catching a host that has moved a little

**Partly superseded.** [Statements now sign only measurements](measured-statements.md). The score only raises an alert, and no slot is excused.

Release 0.2.0 confirmed a host that had moved a tenth of its data 17 times in 18. Verifiers threw slow answers away, and an agent
could submit only its best try: one that had moved a fifth took 107 challenges for 8 confirmations. A host that kept only the zeros
of a disk image passed 18 checks of 18.

## One try

| Option | Outcome |
|---|---|
| Limit the tries at each coordinator | What 0.2.0 did. Three coordinators gave 45 for one check. Removed. |
| Write each challenge to the ledger when it is issued | A second round of consensus for each check, and state for each. Not built. |
| **Give every token of a slot the same id** | Chosen. Verifiers already made one exchange for an id, and the ledger kept one verdict. |

The id leaves out the picks, since coordinators can disagree on who is up. It leaves out the commitment and the expected addresses too, or a host
could edit either after an unlucky exchange and get another. It keeps the border, on which each report's limit depends, so a tenant that redraws its own region in a slot does get
another challenge. The statement lists each border that was used. The picks ignore load, or asking again would bring other
verifiers to be lucky at. The challenge is dated from the slot's moment, so the ledger's usual expiry ends it. The moment is an HMAC
under the sealing key. One id let reports fit a later token, which [a signed deadline](compact-record.md#a-slots-reports) now prevents. A rotation of that key can cost a server one slot, or give it two ids, of which the tally takes the first.

A slot is half an interval. With whole ones, two checks could be two intervals apart, and one failure would end a confirmation. It doubles
the checks of a server with data. Their records are also packed whole, since a pack works out an id from all the terms.

## What is slow

We first took it to be slower than the exchange's own bound by a margin. But a host can delay every answer, and so have none that is slow.
The limit is now the verifier's distance from the border plus 50 km, which a host cannot change. Counting was not enough either: only the 19
fastest answers were opened, so a guess in 20th place hid a missing block. Every answer within the limit is now opened.

## What is counted

A sum of slow answers over the anchors is the strongest test on paper. It fails three ways: a host withholds its worst report, one
lying verifier flags anybody, and one burst weighs as much as an hour of cheating. The best report of a check fails too: among six anchors a host
that has moved 1% finds a clean one 19 times in 20. So two witnesses are fixed before the slot, and it is slow if both saw a slow answer.

We first counted a confirmed check even in a slot that an outage had touched. A long overload could then flag an honest server, and a cheater could
submit its lucky slots and miss the rest for nothing. Such a slot now counts neither way. An outage that begins after the moment still excuses
only a miss, so a service that is often overloaded flags a small move later.

`BenchmarkSlowSlots` in `internal/agent/dataset` times pairs of exchanges of 31 reads of 3 blocks, three a second. These are virtual disks on AMD EPYC
machines, whose median answer took 83 to 100 µs. A server that is barely confirmed has a limit of about 600 µs, and one in Frankfurt about 1,600.

| Machine | Minutes | Limit, µs | Slow answers | Slow slots | After a slow one: at once | 150 s later |
|---|---|---|---|---|---|---|
| 2 idle cores | 17 | 600 | 0.10% | 0 of 3,000 | | |
| The same, writing 512 MiB every 20 s or so | 17 | 600 | 0.13% | 0.10% | 0 | 0 |
| 32 cores under builds and load tests, with load averages of 25 to 150 | 30 | 600 | 1.30% | 9.85% | 32.5% | 13.9% |
| The same | 30 | 1,600 | 0.46% | 2.91% | 19.7% | 3.9% |

Most of a burst has gone by the next slot. `TestTheChancesOfAFlag` works out the exact chances from the tally's own code,
as a Markov chain, with 5% of the data guessable:

| Points for a flag | 5% moved, flagged in an hour (one witness) | False alarms a year in 9,000 servers: 13% of slots slow | 2%, and 1 in 3 after one |
|---|---|---|---|
| 60 | 98% with nothing guessable | 0.03 | 0.05 |
| **54** | 99.8% | 0.31 | 0.41 |

The worst row above gives 0.009 false alarms a year. If slots were so short that its bursts carried over, it would give 100, so short intervals
are not for a swamped machine. This is two disks for half an hour. A nightly job that swamps a disk for 45 minutes is outside the model, and will raise the flag.

## Hosts that cheat

`go test ./internal/agent -run '^$' -bench MovedShares -benchtime 340x -timeout 0` has hosts in Denver move a share 410 km after their first
confirmation, against three coordinators. One submits everything, one asks again when its check was slow, and one withholds its worst reports.
At the default interval, an hour is 24 slots and a day 576. In one run on 8 cores:

| Moved | Flagged in slot: plain | Retrying | Withholding | The retrier's tries, and ids, in 340 slots |
|---|---|---|---|---|
| 0 | never | never | never | 386, 340 |
| 1% | 134 | 54 | 54 | 863, 340 |
| 5% | 22 | 20 | 18 | 1,213, 339 |
| 10% | 18 | 21 | 18 | 1,076, 339 |
| 20% | 18 | 18 | 18 | 466, 340 |
| 50% | 19 | 18 | 18 | 340, 340 |

No host with half was confirmed again. In an earlier run of 450 slots, the hosts had moved before they were enrolled. Those that were never
confirmed had no witnesses and never got this flag, and one with 5% moved that withheld got it only in slot 212, having been confirmed 3 times in all.

## Blocks that can be guessed

Leaving them out of the sample needs a map from sampled blocks to the disk, in memory during the timed read, and a new index format. We refuse the
data instead. One count of the different blocks covers zeros, patterns and copies. It keeps the hashes of at most 2¹⁸ blocks, chosen by their hash.
With a limit of 10%, a move of 1% was flagged within a day only 96 times in 100, so the limit is 5%.

| Data | Blank or repeated |
|---|---|
| An ext4 image of 256 MiB with 40 MiB of files | 84.7%, refused |
| A tar file of Go's source | 8.9%, refused |
| Either after zstd, an SQLite database, a Go program | under 1% |

Committing 512 MiB took 1.25 to 1.29 s of CPU, against 1.08 to 1.12 s before, in three alternate runs on a busy machine.
The service cannot tell whether a commitment from 0.2.0 is guessable, so a statement gives it no credit.

## Returning from an outage

Agents backed off to a quarter of their interval, or 30 s, and so came back at four to ten times their usual rate. They now back off to three
quarters. A whole interval would let a server turn silent. Servers with data keep asking often, since their moments spread them.

`regionlab fleet` once failed on a busy machine. It now fits its interval to the spare cores, and slows its links if they are few. We first let the
service's own record of overload lengthen every wait, which would have passed a service that fell behind on an idle machine. That allowance is now made only
with slowed links.
