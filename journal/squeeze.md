# Shorter entries between replicas

## The problem

Each replica in a chain sends every save, and on virtual machines a hop's bytes are what fills first. A real save has 750 to 800 bytes on the link, of which 426 are signatures, the key and a nonce.
[General compression](small-verifiers.md#the-plain-record-was-not-shrunk) would let one tenant test guesses at another's subjects.

## Options

| Option | |
|---|---|
| A shorter stored record, whose picks are looked up in the catalog | [Rejected before](compact-record.md#why-not-600): a record must be readable alone. It is the only way to gain on the coordinators' links and the disk too |
| The log stores an entry with its own table | The index finds a verdict by its offset and checksum in the entry, so every reader would change. Not built |
| S2, for each tenant's saves apart | Whoever controls one field could still guess at that tenant's subjects. Not built |
| **An append names what the entry's earlier saves of that tenant had** | Built, as `ledger/squeeze`, from cluster version 4 |

The encoder walks the layout to choose spans: the tenant, the region's fields, each pick, and the subject, which a save has twice. The decoder knows no layout, and a span is recalled only after its bytes have been compared.
So a format that the encoder does not understand costs bytes, and never a wrong entry. A table lasts for one entry, so a stream can begin anywhere.

Sizes still show how many of a tenant's saves in the same 4 ms share a region or a verifier. They do not depend on any subject, context or report's content, or on another tenant's regions.

## What it gains by itself

The records were 10,000 from a run of `herd` at a hundredth of its rate, with 400 verifiers. None carried answers, which add 236 bytes to a report and do not shrink.

| [On eight machines](ledger-on-machines.md#sixth-set), at 100,000 a second | Without, one run | With, in the two nearest runs |
|---|---|---|
| Bytes out of the leader for a save | 789 | 649, 655 |
| Out of a follower that feeds | 750 | 600 |
| Five replicas' µs a save | 59 | 67, 67 |
| The same, asked for 170,000 | 47 | 51, 52 |

So it takes a fifth off the bytes, and costs the replicas about a tenth more CPU: `BenchmarkSqueeze` has 0.5 µs to encode a save and 0.4 to decode it, at each hop. The kernel's and the tunnels' saving is not in those figures.
It was kept since 1 Gbit/s then carries 180,000 a second in place of 150,000, by arithmetic, and catching up gains the same.

**The stored record is still about 700 bytes, and 426 is out of reach this way.** The id's hash, 18 bytes, could be worked out again, at 0.25 µs a hop. The rest is the judgement, the round trips and what each table misses.
