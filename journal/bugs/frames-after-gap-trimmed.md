# Entries that a replica gave up after a gap were not all kept

**Found by** a developer (a model), by reading. It was shown in a test, and not on a cluster.

**How it showed.** A replica that cannot repair damage in its log gives up all that follows, which after a force may be the last copy of verdicts. Only later segments were kept as `*.aside`. The sound frames in the rest of the damaged segment went with the next trim, and a second gap could rename a segment over an earlier `*.aside`.

**Cause.** `Log.SetAside` left the damaged segment as it was, and segments' numbers are used again after it.

**Fix.** It copies those frames to a file of their own, and takes a free name for each file.

**Cost.** One more file, of at most a segment.

**Test.** `TestNoSoundFrameThatIsGivenUpGoesWithATrimOrALaterGap`.
