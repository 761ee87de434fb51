# After clocks were briefly ahead, stopped servers and missed slots are not flagged

**Found by** an independent tester (a model) of the clients. **Open.**

**How it shows.** All nodes' clocks are an hour or a day ahead for 8 s, and are corrected. A server whose agent then stops is still `unprovable` and unflagged after 21 intervals, and one that misses 20 slots comes back `confirmed`. `fleet status` exits with 0, and no alert fires. By reading, this lasts until the true time reaches the wrong one.

**Cause,** by reading. `internal/worker/watch/uptime.go` stores the jump as an outage from the true time to the wrong one. That span is the real future, so everything in it is excused. It is not an open outage, so nothing shows it.

**No fix has been tried.** At a new epoch whose time is before the last uptime entry, the outages could be cut back to that time.

**Test.** `lab/known/stopped-unflagged-after-clocks-ahead.sh` is expected to fail.
