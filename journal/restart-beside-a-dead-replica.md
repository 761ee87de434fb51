# A restart beside a dead replica

**Superseded:** release 0.8.0 deleted the proof, so that [a committed entry is final](committed-is-final.md).

A majority now goes on beside an absent replica, once the coordinators prove that it holds all that they returned. The design was first chosen in a model (`lab/check/recovery` at 99dcf0a2, deleted with the proof), and then
[simplified as it was built](#what-was-built). The model also found [a bug](bugs/answer-from-before-a-commit.md) in the old rules, which are called "today" below, and testing that fix found [another](bugs/emptied-folder-forgets-its-term.md).

This is the design of release 0.6.0, which was unsound. [A proof that binds](binding-proof.md) has what changed.

## The problem

A replica that starts cannot tell whether its machine was put back. So it waits for a leader with a majority that leaves it out, or for every other voter.
With a replica dead, a clean restart of another can therefore stop all checks, though a majority runs on whole disks. Testers (models) showed it with three replicas and five, and after a power cut.
A way out must not trust the replica's disk. Two were proposed:

- **Out.** The log records that a silent replica counts in no quorum, and a replica that starts need not hear it.
- **Marks.** A majority goes on once every coordinator has durably refused older terms, and its mark shows that the best log has all that it returned.

We expected to need both. The model led to a third, **chosen**: marks alone, with a roster of coordinators in the log, and a barrier in place of the refusal.

## Which outages end

"Away" lasts long enough for the log to record it, except in the power cuts and the two rows marked *sudden*. Where the name gives no size there are three replicas. There are three coordinators.

| Does the ledger resume by itself? | Today | Out | Marks | Both | Chosen |
|---|---|---|---|---|---|
| Two of five are down, and a third restarts | no | yes | yes | yes | yes |
| A follower hangs, and the leader restarts | no | yes | yes | yes | yes |
| One of five is down, and two restart | no | yes | yes | yes | yes |
| A power cut, and one of three or of five stays off | no | no | yes | yes | yes |
| A zone is away with two of five and a coordinator. A coordinator and two replicas restart in turn | no | yes | no | yes | yes |
| A cut moves from one zone to another. Nothing restarts | yes | **no** | yes | **no** | yes |
| *Sudden:* a recovery gets one coordinator's promise. The absent replica returns, but not the other coordinators | yes | yes | **no** | **no** | yes |
| A coordinator is away. The other two die, and it returns | yes | yes | yes | yes | yes |
| The same, beside a dead replica | yes | yes | yes | yes | **no** |
| Each machine has a replica and a coordinator. One is dead, and another reboots | no | yes | no | yes | no |
| *Sudden:* a zone goes with its coordinator as a replica restarts | no | no | no | no | no |

The first five rows were required. A bold **no** is an outage that we do not have today.

**Out cannot avoid its new outage.** Let c be out. If a is then cut off, b and c are a majority that never restarted. Were they to serve, and b then be put back, a and b would look just as after a clean restart, and would go on without those verdicts.
So a design serves after the moving cut, or after the restart on the replicas' word alone, but not both. The refusal's outage could be mended by letting a leader take up a promised term, which is one more rule, and was not tried.

**The chosen design has the same kind of limit, but it takes more:** an absent replica, and every coordinator on the roster dead, while one that was away returns. The roster never shrinks below two.
It has one mechanism where "both" has two, and leaves Raft's quorums alone. Marks need a roster anyway, for enrolments. The price is the row of shared machines, which stays as it is today. Out could be added for those.

## What it costs in safety

Today a minority of the replicas may lose their disks, whatever happens to coordinators. That stays true while every coordinator that promises has had a reply from the ledger since it started (**strict**, below).

After a power cut none has, so their notes must be believed. A verdict is then lost if the replica that stays off had it, all others that had it were put back, **and the coordinator that returned it was put back too**.
No design can tell that from a clean power cut. It must not be one machine's fault, hence rule 5. Verifiers' marks remain as a further check.

## The rules

A **ticket** is the first term of a new history. A **promise** is a coordinator's answer to one. The **roster** is the set of coordinators that may return verdicts, each with the position of the entry that admitted it.

**A starting replica**

1. Today's two ways to close a round come first. It tries the third once a majority of the voters, itself included, have answered undamaged, and those that are settled are too few to elect without it, or a second has passed.
   With five voters or more, that majority must have answered twice in the same runs.
2. It draws a ticket with `History.Next`, after every history that it has heard of, and sends it with the round's nonce to every coordinator. If one has promised as much before, it waits a random moment, draws a later one, and forgets the other promises.
3. It closes the round when no mark is ahead of the best log heard, and it has a promise from everyone on the roster of the latest mark, **and on every roster that follows that mark in any log heard**, committed or not.
   It settles with the ticket as its spent term, and the best log as its floor. An ordinary election follows, and the winner keeps its whole log. Until then `status` names the coordinators that it lacks.

**A coordinator**

4. It promises a ticket only if that is later than any that it has promised. It raises its barrier, syncs the ticket, and answers with its latest mark and that mark's roster. It repeats that for the same nonce. It goes on serving any leader.
5. It does not promise if it has no marks of its own. Nor does it if it has not passed its barrier since it started, and shares its kernel's boot id with a replica, unless a majority of the voters share it, as in a rehearsal.
6. **The barrier** is raised at each promise, start and admission. It fails every call in flight, and holds new ones until an empty save that it sent afterwards has been committed and its mark kept. It then drops any reply whose mark is behind that one.
7. Nothing that it has learned from the ledger leaves it until the mark is on disk: verdicts, pages and heads of the audit log, and changes to the catalog, enrolments included. A reply counts only if its roster has the admission that the coordinator has taken up.
8. It takes up a new admission in one of two ways. It copies the mark and ticket of a peer that has kept a mark with that admission. Or every voter tells it afresh that it is settled, is in the term of a committed entry with that admission, and holds that entry; its ticket is then at least that term's history.

**A leader**

9. It takes a coordinator off the roster after a second of silence, unless fewer than two would remain, and admits one when it hears it. Removing a coordinator from the catalog removes it from the roster.

These were **not modelled**, and the simulation must check them:

10. A change of members is proposed only once a coordinator has kept a mark past the previous one. A round does not close by rule 3 while any log heard is `changing`, has members other than the known ones, or is crossing into a force.
11. The new history ends the epoch, and sequence numbers jump, as after a force. Keeping open challenges would be safe only if no promise came from a note alone. It is left for later, as is the spare that replaces a dead replica.
12. An absent replica may have applied entries that nobody was given. If a disk really was old, they are lost, and that replica is shut out as after a force. With whole disks it just catches up.

## What was built

The rules above are the design as first chosen. The code calls the roster "the list of coordinators", and differs in these ways. The model's design `built` has the first three, and ends the same outages as `chosen`.

| First chosen | Built | Why |
|---|---|---|
| A coordinator takes up its admission from a peer (rule 8) | The leader admits it in two entries: joining, then serving | Coordinators need no protocol between them. One check-in every 100 ms is sign of life, voucher and barrier |
| Tickets outbid each other (rules 2 and 4) | A round reads the coordinators' tickets, draws one past them, and has them keep it | Replicas that start together cannot starve each other |
| The rosters of all logs heard (rule 3) | Those of the best log, and of every promise | An answer carries only names |
| A ticket begins a history | It is 256 terms ahead | `seq` does not jump, open challenges live, and 20 uses of `Replaces` stay as they are |
| A new kind of entry | An entry of the catalog | Snapshots, backups and packs need no change |
| Off the list after 1 s | After 10 s. While a voter is absent, after 2 s, or at once if it has hung up | A healthy cluster's restarts change no list |
| Any undamaged majority | No replica that knows that it has lost entries | It must catch up before it votes. The model does not need this |

**The stride is an assumption,** which the model shares, since its eras never overflow. It fails if a replica that is then put back took part in 256 elections of which no answering replica and no listed coordinator has heard.
A replica still never replaces an entry that it has applied, so we expect a stop then, and no loss. That was not tested. A history has room for about 12,000 tickets, after which restarts wait for all voters as before.

**Open challenges** live if every needed promise came from a coordinator that has had a reply since it started. When most voters restart and all answer, the round waits a second for such a proof before it ends the epoch.

**Marks** are now on disk before a change to the catalog or the members is answered, and before a head or a proof is. A worker's answer waits for its coordinator's barrier. A coordinator's own copy of the catalog can be 100 ms ahead of its disk, which matters only after a power cut with a replica put back.

| Fault, at 60 checks a second | Longest gap in 0.5.1 | Now, in one run on a crowded machine |
|---|---|---|
| Two of five dead and a third restarts; one dead and two restart; a follower hangs or is cut off, and the leader restarts | Until all are back | 1.0 to 1.6 s |
| Two of three restart | Every open challenge expires | 1.8 s, and none expires |

### What went wrong while building it

- **"Every voter has acknowledged it" is not "every voter holds it".** We had an argument that acknowledgements of different moments were enough to admit a coordinator. 400,000 walks agreed, and so did the search with one restart.
  The search with two restarts broke it after 42 million states: b acknowledges, goes back and recovers without the entry, and only then does c acknowledge. The leader now needs the same runs to acknowledge a second, later entry.
- **The best log's list is not enough.** That log may end in entries that an earlier proof gave up, one of which dropped a coordinator. The model shows it in 32 million states.
- **A ticket for every round is a livelock.** In 7 of 400 simulated runs, settled replicas that were behind asked again every half second, each time with a new ticket, and the one with the best log never won. Only a first round now tries to save the epoch.
- **A coordinator cannot wait for verifiers' marks before it promises.** That looked like a free extra check. But one that starts asks the ledger which verifiers to expect, so no power cut ended. The whole cluster's test in fake time showed it.
- **The ticket and the list first went into `ledger-marks`.** A coordinator that went back to 0.5.1 during `finish` then could not start, so `status` could not call it too old. They are in `ledger-promises`.

After the first repair, three replicas with 3 entries and 2 restarts are safe in 54 million states. The other searches of `built` were safe before it, and were not run again: the repair only admits less.
The seeded simulation (`consensus/promises_test.go`) adds time, lost and late replies, and whole machines that are put back. It has no forces or changes of members beside promises. One case is known to be uncovered: a replica
that is put back to before a force, beside one that missed the force, can be given a proof by the old history's coordinators if none of them has seen the new one.

### Spares

`replica add --spare` enrols a replica and leaves it out of the ledger. As a standing learner it would be ready sooner, but would cost a follower's traffic for ever and hold up every purge. That was not built or measured.
Coordinators replace a voter that neither they nor the leader have heard for five minutes, which outlasts a reboot: the old one is revoked for good. One entry of the catalog keeps replacements to one at a time.

## What was searched

A check is safe if no leader lacks a returned verdict of an earlier term, no two returned verdicts conflict, and no term has two leaders. Each entry is a verdict, and may also be an election or a change of who is out or on the roster.
A restart keeps the disk, or puts back any older one with no note. At most a minority have lost a disk and not yet caught up. Any committed entry may reach any coordinator at any later time.

All of these were safe. Each cell gives entries, restarts and millions of states. A star means that a round was one step. Designs with marks have two coordinators, and three in walks.

| Design | Three replicas, exhaustive | Five, exhaustive | 200,000 walks of 8 entries and 5 restarts, in millions of steps |
|---|---|---|---|
| Today, with the second asking | 3, 3: 7.5 | 3, 2\*: 1.9. 2, 1: 0.2 | Three: 7. Five: 14 |
| Out | 3, 2: 5.5 | 3, 1\*: 3.0 | Five: 13 |
| Marks | 3, 1: 1.4 | 2, 2\*: 2.1 | Not run |
| Both | 3, 1\*: 2.0 | 2, 1\*: 0.9 | Five, with two coordinators: 14 |
| Chosen | 3, 1: 12.4. With one coordinator, 2, 2: 1.1. With three, 2, 1: 5.0 | 2, 2\*: 9.0 | Three: 10. Five: 21 |
| Strict, while coordinators are put back too | 2, 2\*: 11.9 | Not run | Three, with two coordinators: 10. Five, 50,000 walks: 5 |

The walks of "out" and "both" are from before the second asking had to be of one run. Their reruns were stopped for time, as were the exhaustive search of "chosen" with 2 entries, 2 restarts and two coordinators, and a longer walk of "today" on five.
The traps that were named with the two ideas were found on three replicas and on five, but for unmarked reads, which was tried only on three.

## Counter-examples

Each mistake was planted, and the search had to show a lost verdict, or in the last row a term that is used twice. Replicas are a, b and c, and coordinators x and y. "Goes back" means that the whole machine is put back.

| Mistake | Steps |
|---|---|
| Out counts once it is written | a writes "c is out" alone. b and c commit a verdict. b goes back, hears a, and does not wait for c |
| In counts only once it is committed | a and b commit "c is in", and a does not know it yet. b and c commit a verdict. b goes back, hears a, and does not wait for c |
| Out is read from its own disk | The same, but b's old disk says that c is out |
| A replica that is out still votes | c's vote elects b, who writes an entry, goes back and hears only a. a then commits in an earlier term, which that entry would beat on any copy |
| No refusal, or no barrier | a and b commit, and the reply is late. a goes back, and recovers with c and the marks. x then returns the reply |
| Reads keep no mark | The same, but x returned the entry before it promised |
| Enrolments are not marked, or a coordinator takes the leader's word for its admission | a and b commit y's admission, and y returns a verdict. b goes back, and recovers with c and x, who know of no y |
| The ticket is only the next term | a wins terms 2 and 3 with c, and goes back. It recovers with b in term 2. c's entry of term 3 beats what they then return |
| The barrier lets new reads pass | b goes back and recovers. The old leader a reads its entry with a heartbeat from c, which lacks it, and x returns it. b and c then elect |
| No barrier at an admission | y is off the roster, so nobody asked for its promise. It is admitted again, and returns a late reply |
| The roster is taken from marks alone | y was admitted because all the replicas had the entry, and x has no mark of that. A round asks only x |
| A coordinator's note is believed, and it goes back too | x returns what a and b hold. b and x go back, and recover with c. This is the cost named above |
| Strict, with tickets that ignore the clock | x promises a ticket, goes back and forgets it, and promises it again. Two leaders share a history |

## Wrong guesses

- **That today's rule would pass.** It did in the exhaustive searches of five replicas, whose rounds were single steps. The first random walks, with rounds step by step, broke it in four seconds. The first repair was wrong too.
- **That both ideas were needed.** It is the coordinators' absence that has to be recorded, and not the replicas'.
- **That refusing older terms is enough.** A forgotten term can be later than any that is heard. The ticket has to begin a history.
- **That a coordinator must refuse anything.** An entry that is written after its promise owes nothing to the replica's earlier runs, whoever leads. A promise that refuses can outlive a round that was given up.
- **That the model knew enough to be wrong.** One planted mistake passed, since every replica was credited with knowing of every commit. A first check for loss also raised false alarms, on entries that a later leader had rightly committed again.

## The model's limits

- The searches are bounded, and the exhaustive ones of five replicas are shallow. Walks are samples, and weak ones on five replicas: in 45 s they missed an admission on the leader's word, which the exhaustive search finds at once. States are remembered by a hash of 64 bits.
- An election is one step, which leans on the recount. A write and its sync are one step, and so are an append and its acknowledgement.
- It has no changes of members, forces, restores, snapshots, damaged logs, copies of running machines, epochs or verifiers, and no time. Rule 5's boot id is only a switch, and rule 6 is "the entry was written after the promise".
- "Resumes" means that some order of steps returns a verdict. It does not show that timers find that order, or how soon. Two replicas that start together may outbid each other's tickets.
- It is written in Go, and not for Spin or TLC, so that one program has the searches, the outages and the tests, with nothing to install. Its search is checked only by the planted mistakes.
