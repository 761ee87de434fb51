# A slow bucket keeps holds waiting after a power cut

**Partly fixed.** The hold or revocation is in force meanwhile, and checks are served.

With 900 objects in the archive's list, a bucket that takes 600 ms for each request, and a power cut, a new hold got retry-later for minutes.

## The causes

- Each object was read with `io.ReadAll`, whose buffer begins at 512 bytes and grows. Each read of an archived object is a request, so a signed piece took several. It now takes one (`TestAnObjectOfTheListIsReadInOneRequest`).
- After a restart of most replicas the leader watches the archive's holder for 30 s, to see that it is no clone. It lists nothing until then, whatever the bucket's speed.
- It then reads every object, with two requests each, and deletes the old ones before it answers. At 64 at once that is about 18 s and 9 s, by arithmetic.

A tester (a model) made one run of each, side by side on three crowded cores, with SeaweedFS behind a delay. The host's stolen share was not recorded.

| Reading | The first hold succeeds, after checks have returned |
|---|---|
| With `io.ReadAll` | Not in 200 s |
| In one request | 72 s |

## What is left

The leader could read the list during its watch, and answer before it deletes. Both change the order around the claim that fences a clone, so neither was tried.

`TestKnownALongListInASlowBucketKeepsChangesWaitingAfterARestart` shows the reading and deleting: 37 s with 900 objects, and 8 s with none. Its replica's watch of the holder is short.
