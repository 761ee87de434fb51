# A challenge's age when the ledger's time has missed an outage

## The problem

The ledger's time misses an outage of all its replicas if their wall clocks are behind it. A challenge then outlives its 30 s by the
outage's length. The outside check found this three times, as [findings C, G and H](promises.md). Each of the first two fixes fixed
the case at hand, and left the next.

| Version | A verifier's vote | What got through |
|---|---|---|
| After C | The clock in its last beat, if in the same run | Dead verifiers said "young", and restarted ones said nothing (G) |
| fabb623 | The same, if it is up; no votes is "old" | A beat that was 5 s on its way said "young" (H) |
| Now | The most that its clock can read; a tie is "old" | |

The mistake in both was the direction of the bound. A beat shows the least that a verifier's clock reads, and freshness needs the most.

## Options

| Option | Why or why not |
|---|---|
| Only verifiers whose reports could count may vote | It misses beats that fall behind smoothly. |
| A ledger that starts cold expires every open challenge | Every restart of all replicas would lose the checks in flight. The fence also needs a time later than any challenge's, and a ledger that was ahead while idle has not stored one. |
| Coordinators tell the ledger the time that they have counted | They share a site with the replicas, and lose power with them. |
| The least lag of a verifier's beats | A coordinator that starts while beats are late never sees a small one. |
| **Time the verifier's clock by a call and its answer** | The answer was sent after the call, so the clock then read no more than the answer says. That holds whatever the delays, and after the verifier dies. |

Only the last was built. Beats already repeated a grace period's number, so no format changed: each stream now gets a new number every 10 s
too. That is one more beat in 33 from an idle verifier.

A dead verifier can now vote, but a challenge whose verifiers have all restarted still waits for its expiry. In the outside check those that
had all died restarted within a second, so none was spared the wait.

The review found that a beat's clock was read before its round, so a stall between the two could pair an old clock with a new round, and
shorten the bound by up to 1.5 s. The round is now read first.

## Epochs replace the vote

Four mechanisms now decided a challenge's age: the ledger's time, the fence of a restore, the verifiers' vote, and the timing of their
clocks. The vote made a client wait 29 s when its verifiers had restarted. And the time could not go back, so most replicas a day ahead
for 5 s dated verdicts tomorrow for 20 days.

| Option | Why or why not |
|---|---|
| Keep the vote, and let the time go back | A challenge that had expired comes back to life. |
| Coordinators set the ledger's time from the verifiers' clocks | Wrong clocks on replicas would cost nothing, but a coordinator that hears few verifiers could move everyone's time. |
| Date verdicts by the verifiers, and age them by the ledger | The saved time is in the hash chain, so replicas must agree on it. |
| **A random epoch, drawn when the time cannot be carried on** | One comparison covers a cold start, a restore, a wrong date and a rollback that nobody noticed. |

Only the last was built. The first table turned it down because a restart of every replica loses the checks in flight. That is still its price:
they get `challenge_expired` at once, and ask again. Its other objection, that a fence needs a late enough time, went away with a random number.

The epoch takes half of the challenge's 16 random bytes, so no stored format changed, and an old token is simply of another epoch. The leader
compares epochs as it makes an entry, so the log's saves are as they were. It must first apply an entry of its own term, or it could miss an
epoch that its predecessor began.

A large step forward also starts an epoch. Without that, a challenge issued before a step of 20 s would be saved with a date from the future.

Reads by time bisected on times that never decreased. They now bisect within each epoch.

Verifiers' wall clocks only veto. Their median is taken from the last beats, with 5 s allowed for beats on their way.

For certificates, passing a trusted time to every place that issues or prunes one would have touched six. A coordinator that is a week ahead
refuses to change the catalog instead, and a validity that starts a year early covers a site whose clocks are all wrong alike. A fixed start in
the past would cover any error, but Apple's clients refuse a certificate of over 825 days.
