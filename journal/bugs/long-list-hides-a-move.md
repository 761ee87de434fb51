# A move during a long list never reaches the feed

**Open.**

**Found by** the tester of watched servers, a model, on real processes at 217042ec.

**How it shows.** A server is `outside` for 35 s while a list of 100,000 others is saved. The feed never says so, and does not set `missed`.

**Cause.** The feed compares censuses, and none is taken while a list is unfinished.

**What is left to try.** No fix has been tried. Write the feed from the fold's flagged stretches, or set `missed` when two censuses are far apart.

**Test.** `TestKnownAMoveDuringALongListNeverReachesTheFeed` in `internal/worker/watch` is expected to fail.
