# A suspended leader commits nothing

## The problem

Recovery is safe because a round hears the leader, which then drops the earlier run's acknowledgements. A round need not hear a [suspended voter](suspended-voters.md), and that voter may lead,
since it can have the only whole log. So it could commit on an acknowledgement that was forgotten.

Three testers, all models, each scripted a loss with that cause. Each fix helped the news of a restart to reach the leader second hand, as a later generation. Safety then rested on a chain:
every active voter has met every run that the leader counts, one of them remembers it, the next run outbids it, and nobody acknowledges until the leader has heard so.
That needed an argument for each way in which a run can recover, and no random seed had found any of the three.

## Options

Only the last was built. The third tester reasoned about the first five.

| Rule for a suspended leader | Does it end the family? |
|---|---|
| It commits only its own reinstatement | No. That entry can itself commit on a forgotten acknowledgement |
| It drops an acknowledgement after some time | No. A pause outlasts any time |
| It drops a peer's acknowledgements on hearing of any other run | It mends the second and third, but the news still has to come second hand |
| It takes no proposal, and commits only once the same runs have answered a fresh nonce | Yes. But it is a second way to commit, with acknowledgements held back, a nonce, and a moment at which the leader turns into an ordinary one |
| There is none | Yes. But an active voter would have to fetch a log from a replica that does not lead |
| **It commits nothing. It copies its log to the active voters, and resigns** | Yes. Every leader that commits is one that rounds hear, and Raft does the copying |

Raft commits only by an entry of the leader's own term, so the rule is one test: an acknowledgement of such an entry never reaches Raft. The leader takes no proposal, so whoever sends one has the whole log.
Once a quorum has, it tells the first of them to campaign. The invariant and its argument are at the top of `consensus/suspension.go`.
`mayCountEarlierRun`, the exception in `closeRound` and a field of every answer were deleted.

It costs one more election in the rare term that a suspended voter wins. It also stops where the recount would have served: if the active voters reach only the suspended one, and not each other.
Then the ledger waits for that link, as it would if the suspended voter had not won.

## Random sieges

The older simulations all but never elect a suspended voter. `TestRandomSiegesOfASuspendedLeader` rigs that election, and then restarts and puts back the active voters in short spells.
It stops at a commit that too few good disks hold. It was run at ba3b9965, before the rule, with each old fix reverted in turn, on seeds 0 to 99 of ten sieges each:

| Reverted | Seeds that show a loss |
|---|---|
| Nothing | 0 of 200, with three replicas and with five |
| Nobody helps a suspended voter until it has dropped the same runs | 59 of those 200 |
| No run recovers on a suspended leader's word | 8 of the 100 with five |
| The leader's answer says whether it is suspended | 5 of the 100 with five |

Its faults were tuned until it found them, so it says less about a loss of another shape. Spells that were drawn independently found none of the three in 100 seeds.
The first needed spells in a likely order, with one victim. The second needed a voter that stays unaware of the restart. The third needed every voter to have the leader's first entry before the disks were copied.

It also found a stall that both rules had. Raft counts a candidate's own pre-vote, so one of two suspended voters took term after term that it could not win, and the two had the same turn.
Nobody was elected for 25 s in 4 of 150 seeds. A suspended voter now counts no pre-vote of its own, and each has its turn.

## The model

`model_test.go` visits every state of three voters, with any number of lost disks, one at a time. An old disk is any log that there has been. It shares no code with the product.

| Terms | Entries | States, up to the voters' names | Time on one core | Result |
|---|---|---|---|---|
| 2 | 3 | 389,392 | 3 s, in `make test` | No loss, and no term won twice |
| 2 | 4 | 2,940,209 | 39 s | The same |
| 3 | 3 | 7,232,832 | 59 s | The same |

`go test ./internal/ledger/consensus -run NoStateOfTheModel -model-terms 3 -model-entries 3` plays the last. An election beyond the bound is checked too, though nothing follows it.
Without any one of five rules it finds a violation. Without the new one, its shortest trace is the first tester's script, in 15 steps.

It has no five voters, so it says nothing of the second asking, or of a recovery on the leader's word. Nor has it learners, forces or copied machines. Only the simulations cover those.

| Guess | What showed it wrong |
|---|---|
| The model would need the rule that a view is known before the asking, and the dropping of acknowledgements | With three voters and two terms it loses nothing without either. The leader's answer puts such an entry under the floor anyway. Both stay, with their scripted tests |
| It is enough that a leader commits nothing *while* it is suspended | The first model kept the acknowledgements, and let a leader learn that a later one had committed its reinstatement. It lost an entry in three terms. The product keeps none, and its leaders learn of no commit but their own. The argument had used that without saying so |
| [Seed 27650](bugs/short-recovery-beside-a-suspension.md) was a fourth loss | Nobody was suspended in it. The check was wrong |

## Results

`.ci/zone` on three cores of a busy machine, one run each, from a start to the next verdict:

| Replicas | One more restarts | All that are left restart |
|---|---|---|
| 3 | 2.05 and 2.17 s | 2.47 s |
| 5 | 2.03 to 2.05 s | 2.47 s |

Seeds that had not been played before. A simulation that plays half of the default plays half of these:

| Simulations | Seeds | Result |
|---|---|---|
| All | 240 from 30000 | No failure |
| Sieges, ambushes, zones and forces | 1,200 from 31000 | No loss. Seed 31351 of the forces with five replicas stops, and ends like [the known ones](bugs/forces-in-a-row-stop-the-ledger.md) |
| Operations, and all that have suspensions | 600 from 33000 | No loss and no stall. One batch of twins had too few suspensions for its own count |
