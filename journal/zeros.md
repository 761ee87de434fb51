# The log is written over zeros

## The problem

On ext4 with a journal, a sync of a file that has grown must also commit the journal. It took 1.7 to 2.0 ms, where one over bytes that had been
written before took 0.55 to 0.78. `fallocate` gained nothing, since the first write to such space changes the file's extents too.

## Options

| | |
|---|---|
| Use old segments again | It writes nothing twice. But a segment would keep erased verdicts, and old frames could pass for new ones. Not built |
| Fill the segment at hand a little ahead of the writes | The log's own syncs would then commit the journal for those zeros. Not built |
| **Fill the next segment in the background** | Chosen |

The spare is never needed. If it is not ready, the segment at hand grows as before. It is at most four times what the log has written since it was opened,
so a test's ledger prepares nothing or little. Above 32 MiB a second none is made, since it would double what a busy disk writes.

## What it gains

This change alone against dc26c7f, in turn, with three replicas at 1,800 saves a second on a loop device with journalled ext4.
The machine had 32 cores and a load average of 88 to 129, so trust only the direction.

| Saves' wait, ms | p50 | p99 |
|---|---|---|
| dc26c7f | 32.9, 13.4, 7.8 | 112, 53, 17 |
| Over zeros | 9.2, 4.2, 5.7 | 31, 24, 17 |

The zeros took about 2 µs of a follower's CPU for each save at 18,000 a second, in a profile of a ledger's first 10 s.

## Telling damage from the end

A file's size used to say where the log ends. With zeros after it, two kinds of damage would have passed for a torn write: zeros over the last entries,
and one flipped bit in the last header, since all that follows it is blank. Three rules now tell them apart:

- A torn write leaves a blank sector in the very part that fails its checksum.
- The first frame of each write is flagged. One after the damage shows that the damaged write had been synced.
- After each sync, a seal in the next sector says how far the log is synced. Nothing waits for the seal to be durable, as that would be a second sync.

So only this can still pass for a torn write: zeros in the very last write, together with a power cut that loses its seal. Before, that needed no power cut.
A segment whose whole end is lost, with its seal, looks like an older copy of the disk, which [recovery](ledger-recovery.md) handles.

`power_test.go` cuts the power at seeded steps, and keeps any subset of the sectors that were not synced. It requires that all that was synced is there, and that no cut is taken for damage.
