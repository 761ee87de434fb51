# What the archive believes of a store

**The problem.** With versioning turned on late, a real SeaweedFS lists the old `null` version as the latest too. The purge skipped it, and said that the data was gone. A reader (a model) also
suspected two more leaks, and both were real.

| Fault | Cure | What else was weighed |
|---|---|---|
| Two versions listed as the latest | The current one is the one on which the listing and a later HEAD agree. All others are earlier | Trusting the HEAD alone: a gateway's 404, or a put between a HEAD and a later listing, would get the only good copy deleted |
| A listing of versions that is empty | It must show what a plain listing shows. An empty one counts only if the store lists the object `conditions` | Requiring every pack of the snapshot: one lost pack would stop every purge |
| A put was repeated with no condition after a 400, 409, 412 or 501 | Never. A weak tag is made strong instead | |
| A store that ignores conditions | Three puts on `conditions` test it every ten minutes, and it is refused | Trying them on the holder or a claim: a store that fails would overwrite the first, and the second may be deleted meanwhile |
| A compaction copied removed keys for a scan's Pebble snapshot | A scan clones an iterator, which only delays the deletion of old files | A lock between scans and purges |

The last commit with the unconditional put is 8cff8e7d.

I first thought that conditions would end late puts, and that the watch on unanswered ones could go. But a first put is on the condition that the pack is absent. That holds until the pack is
uploaded, so a purge now uploads a pack that has such a put. It holds again once the pack has expired, so the watch stays for that.

My first test of the snapshot passed with the bug planted. Pebble rewrites a file when a snapshot closes if a tenth of it is deletions, as a tiny one's was. Beside 500 other rows, the erased value stays.

A listing of versions now costs two listings, and an empty one a HEAD and a third. A store that hides only earlier versions, and shows current ones, still cannot be told from one that has none.

## Smaller habits

- A plain listing in answer to `?versions` is taken like a 501, unless the store has ever named a version.
- A 403 for a HEAD means a missing object if a listing lacks it.
- minio-go streams an empty body over HTTP with no `Content-Length`, unless the payload is unsigned.
- The key command runs in its own process group, which is killed as a whole.
