# An agent piles up connections to coordinators that hang

**Found by** an engineer (a model), in looking into [flags under overload](silent-in-overload.md). **Open.**

**How it shows.** While all three coordinators were starved of CPU for 40 s, the process of 500 agents came to hold 14,700 descriptors, about 30 for each.
Coordinators must work those handshakes off when they return. They answered a new caller within 8 s, but the agents' one shared core took over a minute.

**Cause.** By reading: a ping gives up after 2 s, but `net/http` lets its handshake go on for `connectTimeout`, which is 30 s. The next ping or call opens another connection.

**Not fixed,** since a handshake that outlives its ping is also what serves a slow link. A limit on unfinished handshakes for each coordinator would keep that.

**Test.** `lab/known/abandoned-handshakes.sh` is expected to fail.
