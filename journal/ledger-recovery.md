# Letting a replica forget

## The problem

Raft assumes that a disk keeps what was synced. A replica that returns empty, or from a snapshot of its machine, votes
with a log that lacks entries it acknowledged. In the simulation with the rule off, three replicas lost a committed
entry on the first seed, and five within 21 seeds. The rule that was built is in [docs/ledger.md](../docs/ledger.md).

## Options

| Option | Why not |
|---|---|
| Treat only an empty disk as suspect | An old disk looks like a good one |
| A new Raft id at every start | Needs a quorum to change the membership, so a restart of all never comes back |
| Wait for every peer, always | Sound, but five replicas would be no better than three |
| Wait for every peer, or for a leader that a majority has just confirmed | The starting point. Unsound for five: see below |
| **The same, and a candidate asks its voters twice** | Built. One more round trip in an election |

## The starting rule loses an entry

Of five replicas, x votes for c in term T+1 and then loses its disk. The leader of term T and two others, who have not
heard of the election, vouch for term T, so x follows that leader. One of the two now votes for c, who wins with the
forgotten vote, while the old leader commits with x and the other. `TestForgottenVoteIsNotCounted` plays this, and loses
the entry when the second asking is off. It was found by reasoning, before the simulation was written.

Carrying each voter's list of known runs in its vote would also close it, but runs are random and cannot be ordered, and
a voter forgets its list when it restarts.

## Working around the library

- **A leader never lowers a follower's match index.** Removing the follower and adding it again does, but in between the
  quorum of four voters falls from three to two. A phantom voter holds its place meanwhile. Stepping down would also work,
  at the price of an election for each restart.
- **Election timeouts come from `crypto/rand`,** so no seed repeats a run. Followers are not ticked, and the driver calls
  `Campaign` and `ForgetLeader` itself.

## What the simulation found

The first 100 seeds of each kind passed after one fix. The rest took thousands.

| Symptom | Cause | Fix |
|---|---|---|
| Never founded | The founder told its peers the membership, then crashed before the first entry was on disk | Found again while every log is empty |
| No leader | Recovered replicas dropped a pre-vote for a spent term, so the only fit candidate never learned the term | Refuse it, with the term |
| No leader | A learner had the longest log, and set a floor that no voter reached | Only voters set it |
| No leader | A learner with the longest log had missed its own promotion | A membership names its entry, and a peer's membership commits it |
| Two cluster ids | The founder founded twice | An empty replica has no id of its own |
| Two leaders; a lost entry | Two removed replicas with empty or old disks, and a wiped member, were all of an old membership | None is possible |

The last was an error in the simulation's own limit, which counted lost disks only in the newest membership. It now keeps a
majority of good disks in every membership, and the docs say that removed replicas must be shut out.

It missed two, which tests on real sockets found. It had let replicas send to peers whose address they did not know, so
it could not see that a wiped replica with no list of peers stayed silent for ever. And it always brought dead replicas
back, so it could not see that a leader that died just after a promotion left nobody able to elect. That came from
dropping Raft's commit announcements to save CPU; a new membership is now announced at once.

## Timers

Random timeouts of one to six ticks were the first choice. One of three kills of the leader then took 423 ms and the others
47 and 75 ms, most likely a split vote: processes that start together tick together. Voters now take turns. On disks
that take over a second to sync, that stopped electing at all. The first guess was split votes, so a failed election
doubles the wait and adds a random part. The main cause was another: Raft queues answers to pre-votes behind disk writes,
and they missed their round. They now go at once.
