# The index has no key for each verdict

## The problem

Each verdict put three keys in Pebble: by number, by challenge and by subject. Inserting and compacting them took about 9 of a follower's 27 µs for a save.

## Options

| | |
|---|---|
| The whole window's index in memory, as a prototype had it | By its layout it takes about 130 bytes a verdict, and a start reads it all. At a peak the log grows to eight windows, which is about 3 GB of it. Not carried further |
| **One value for each entry, and only recent challenges in memory** | Chosen |

A tenant's verdicts in an entry are one value, of 48 bytes for each. Their ids are another, under the 256 ms in which they were issued. A third value repeats the hashes of
1,024 subjects, so that a search by subject reads 4 bytes for each verdict. Memory has the ids within 35 s of the ledger's time. A slot of them is loaded when it is first needed, so a start loads none.

## What it gains

All runs were in turn, on a machine with 32 cores and a load average of about 100. Times are high for that reason.

| CPU or time for a verdict, µs | dc26c7f | Now |
|---|---|---|
| A follower, with this change alone: three replicas at 18,000 a second, with 0.3.0's records | 37.7, 38.2, 37.5 | 32.1, 29.4, 30.6 |
| The leader, in those runs | 95.9, 95.0, 95.1 | 97.1, 85.6, 89.6 |
| `BenchmarkApply` on one core, 20 to an entry, each with its own record format | 10.4, 9.3, 11.6 | 3.1, 3.8, 4.0 |
| The same with this change alone, once: 1, 20 and 200 to an entry | 23.2, 14.0, 9.7 | 15.6, 3.5, 2.4 |

With all of this release's changes, a follower of five took 10.2 µs at 100,000 a second without packing, in one run. The floor is about 7.

## What it costs

A look-up of a challenge that is over 35 s old reads all the ids of its slot, which at 18,000 a second are 150 kB. A search by subject reads 4 bytes for each verdict of the tenant's
that is in the log, where it made one seek for each 262,144. Neither was timed.

The new layout also makes each replica rebuild its index at the upgrade. Three replicas were started on folders that 0.3.0's `regionlab ledger --body 950 fill:2000000` had written,
with 1.9 GiB of log each. Their CPU use fell to idle after 9 to 10 s, in one run on a busy machine.
