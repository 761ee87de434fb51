# A store that answers before it syncs

The fault model lets the bucket lose power. SeaweedFS with its defaults acknowledges a put, and serves it, from memory, so [a power cut lost verdicts](bugs/bucket-loses-power.md). S3 has no request that asks for a sync, and no test can tell from outside.

## Options

Only the last was built. The others were weighed by reading.

| Option | Why or why not |
|---|---|
| Ask for a syncing store in the manual | It is there now, but the default would still lose verdicts |
| Count a pack as archived only after the wait | The backup's base waits for its packs, and an erasure for that base, so each purge would take five minutes longer |
| Move the file to a folder of its own | Reads, purges, peers' fetches and salvage would each have to learn of it, and 0.8.0 would leave erased data there |
| Wait for as long as a late put may take, as the tester proposed | That is 15 minutes, for which a recovery would lack the pack. And an operator may lower it to 5 s, as the script does, which is less than Linux takes to write |
| Leave the file where it is for five minutes, and read the object back again | Chosen. A file that an operator has put back is already read, purged and uploaded there, so no format changes |

Linux writes dirty pages after 30 to 35 s, so five minutes leaves slack for a busy disk. At 18,000 verdicts a second they are about 2.6 GB of packs.

The files must not fill a disk. They go early, oldest first, while they are larger than the room that is left. While the bucket cannot be read they stay, since that is how its power cut looks.

## Where else a store's word is taken

| What | After a power cut of the store |
|---|---|
| A whole pack that a purge has written again | It goes through a file, which is kept like a new one |
| Slices that a purge has replaced | The replica [keeps copies](bugs/bucket-loses-a-purged-slice.md), and looks at them again after the wait, which is before the last listing |
| Objects that a purge has deleted | The last listing finds them, 15 minutes later |
| The search index | A lost shard is rebuilt from the packs |
| The backup's pieces and base | The leader lists them each minute, and ships what is missing or puts a new base. A loss of every replica before that loses more than the last seconds |
| The list of erasures | Every replica has it, and the leader writes it again if a piece has gone |
| A backup folder that leaves a pack to the archive | The replicas keep that pack for the wait |

The last five rows are by reading, and by the tests of lost objects that there were.

The second look at slices showed a false alarm that the tester had noted. The look for returned data redacted by every removal, even one whose purge was under way, and then purged the whole archive again. It now takes only those that are purged.
