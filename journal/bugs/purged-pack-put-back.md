# A pack that is put back purged leaves its erased contexts in the search index

**Found by** the index's author, by reading. A second reader (a model) reproduced it.

**How it shows.** A subject is erased. Before the purge reaches one of its packs, somebody replaces that object with a copy that is purged already.
The purge ends, and the index keeps a keyed hash of each erased context. A search for one reports the pack as altered.

**Cause.** A purge learns the contexts from the verdicts that it is about to redact.

**Fix, in part.** A purge that finds a pack lost retires its segment, which is then made again. A pack that is replaced before any purge has missed it is still open.
To cure that by hand, delete the archive's `search-*.ready` objects.
