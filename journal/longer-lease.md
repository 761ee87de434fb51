# A longer lease on a full link

**Not kept,** but [another form of it was](bugs/capacity-falls.md#where-the-queue-stood). Commit 35fd2410 has it. One developer (a model) tried it.

## The problem

When [the ledger's capacity falls](bugs/capacity-falls.md), the lead moves several times and checks wait for over 10 s. The guess was that the elections cause the waits, since each puts the same entries on the link again.

## What was tried

A ping that comes back 100 ms late adds four times its lateness, and at most 1 s, to a follower's lease and to a coordinator's patience with the leader. The leader gives its quorum twice as long.

The load was 1,000 checks a second, and the links between replicas fell to 300 kB/s for 25 s. They queue 250 ms, and TCP was BBR. The runs are in order, on four cores of a busy host. The last three shared those with simulations at the lowest priority.

| Build | New leaders | p99 | Time with no verdicts |
|---|---|---|---|
| Before | 7 | 13.4 s | 9.4 s |
| Longer lease | 0 | 12.2 s | 9.3 s |
| Longer lease | 0 | 16.6 s | 11.2 s |
| Before | 2 | 11.8 s | 10.7 s |
| Longer lease | 0 | 16.3 s | 14.1 s |

**The guess was wrong.** The elections end, and the waits are no shorter. A leader that dies on a congested link would also be replaced up to 1 s later. It went through neither the seeded simulation nor the drills.

## What a trace showed

This is from the first run with the longer lease.

- Nothing was refused for 2 s. That admitted 2,000 checks to a link that saves 180 a second, which alone makes a wait of 9 s. For a p99 under 5 s, refusals must begin within about 1 s.
- The leader spread each follower's link over eight connections within 0.3 s, and both followers spread a link 1 s later. A link that slows delivers less with a longer round trip, which is the test for a longer route.
- The leader had 170 entries out, and a ping took 1.1 s. Its own grace came only then.
- After those had gone, no verdict was returned for 5 s, with one leader throughout. That was not traced.

## Not tried

- Begin a drain once arrivals are ahead of saves by as much as in the longest pause that is borne. Today a load that fitted a moment ago waits for a backlog of 1.5 s.
- Do not spread a link that is losing packets.
- Bound the unacknowledged bytes to each follower. It needs a way to tell a longer route from a full link, on which [the first credits](credits.md) fell.
