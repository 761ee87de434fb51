# An agent piles up connections to coordinators that hang

**Found by** an engineer (a model), in looking into [flags under overload](silent-in-overload.md).

**How it shows.** While all three coordinators were starved of CPU for 40 s, the process of 500 agents came to hold 14,700 descriptors, about 30 for each.
Coordinators must work those handshakes off when they return. They answered a new caller within 8 s, but the agents' one shared core took over a minute.

**Cause.** By reading: a ping gives up after 2 s, but `net/http` lets its handshake go on for `connectTimeout`, which is 30 s. The next ping or call opens another connection.

**Fix.** Of the connections whose calls have given up, one for each coordinator and set of connections goes on opening, and the others are closed.
Closing all would fail a link so slow that only a handshake which outlives its ping can serve it. A call that found another connection leaves its own alone, or a busy client's pool would not grow.

**Tests.** `TestOneAbandonedHandshakeServesALaterCallAndTheRestAreClosed`. In the former failing case, which 217042ec has, an agent held 12 connections or more to two frozen coordinators. After 90 s it now holds 5.
