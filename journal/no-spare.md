# While no follower is to spare

## The problem

With a zone away, and until its replicas have caught up, every save waits for all three machines that are left. [On machines](ledger-on-machines.md#ninth-set) each replica logged its votes, and its queues twenty times a second.
The guesses were split terms, a survivor that lags, and a needless change of leader. None of them was the cause in these five losses of the leader's zone.

Each took one term. In the worst run, where one survivor's host took 62% of its machine, the time went so:

| After the pause of the zone, ms | |
|---|---|
| 170 | A follower's lease ends |
| 290 | It leads. The survivors were at most 18 entries apart |
| 470 | The first saves arrive |
| Until about 1,800 | The chain is leader, starved follower, healthy follower, since the starved one was nearer. It passes on about half of the load, with up to 7 MB queued for its link |

That cost 81,000 checks. Another 160,000 were refused after the return, while the starved follower was still needed. Twice in that time the leader made it worse:

- A replica that was catching up fell further behind, so its feeder was demoted. That was the healthy one of the two that saves needed, so the starved one went first, and stayed there for 3 s.
- The first follower was briefly overdue, and the second was tried in its place, though it was twice as far behind. It was sent 20 MB again, and once more when they changed back.

## Options

| Option | |
|---|---|
| The leader sends to both | It needs twice the link, which 1 Gbit/s does not have at this rate. [Feeders](chain.md#the-comparison) missed 290,846 in a million on such a link, and the chain 4,381 |
| Refuse work to keep every follower current | [Built and removed](lagging-followers.md#the-brake). No survivor was behind here |
| Whoever has a place keeps it | Tried. It also kept an order that a fault had caused, and failed `TestReplicasThatReturnTogetherCatchUpInAChain` |
| **The slower machine goes last, and stays there** | Built. It is slower if it takes 1.5 times as long to apply a verdict. Nobody that catches up moves a needed follower, and one that trails the first is not tried in its place |

With two followers the order does not change the way round the three machines, so this costs no delay. The three rules have a simulated test each, and were timed only together.

## A feeder that passes little on

In [the eighth set](ledger-on-machines.md#eighth-set-in-turn-with-070-again) a starved spare follower kept up, and left its own follower 502,000 saves behind. That follower now tries the feeder's feeder for a second, and stays if it gains.
A second reader (a model) found that the feeder could be demoted after saves had come to wait for it, which no longer happens. No random simulation had given the replicas times to apply, so none had played such rules. Most now do.

## Terms that nobody can win

In [the whole herd](bugs/collapse-after-a-zone-returns.md#the-pause-at-the-cut) two terms had no leader, and the third had one after 1.2 s. That is what the timers give: 0.2 to 0.3 s of lease, 0.3 s for the first term, and 0.6 to 0.9 s for the second.
Its votes were not logged, so that they split is inferred. With three of five left, any two candidates end a term, and both know it once they hear each other.

| Option | |
|---|---|
| Shorter terms | A needed follower's write took 200 ms on these machines, so terms that could be won would end. Not built |
| Both campaign again at once | They would collide again. Not built |
| **The longer log, or the earlier heir, campaigns again, and the other waits** | Built, for when exactly a majority is heard. A simulated split then ends within 150 ms, where it took over 300 |

A split among four that are heard still waits for its term to end.
