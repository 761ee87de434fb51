// Package consensus drives etcd's Raft library, and adds what makes it safe
// for a replica to return with an empty or old disk.
//
// A Node touches no socket, disk or clock: ticks, messages and finished work
// go in, and work to do comes out. It is not safe for concurrent use.
//
// # Upgrading the Raft library
//
// In these places it is given input that no Raft peer sent. Each relies on how the library
// behaves, and not on its documents, so read them again and run some thousands of seeds.
//
//   - raiseTerm steps a MsgHeartbeatResp of a higher term, to make it follow that term.
//   - hearCandidate sends a peer a MsgPreVoteResp that refuses, to tell it the term.
//   - found steps a MsgApp from a phantom leader, with the first entry.
//   - setTailAside steps such a MsgApp in a term that this replica has won, to replace the end of its log.
//   - commitUpTo steps a MsgHeartbeat from the phantom, to move the commit index.
//   - startFrom steps a MsgAppResp that refuses the new leader's first append, as the follower is about to.
//   - storage.Entries returns a blank in place of an applied entry, which sendRaft takes out of the append.
//   - stepAppend cuts committed entries off an append, and lowers the answer to what that had.
//   - Streams send entries that Raft has not composed, and it takes the acknowledgements.
//   - callToLead sends a MsgTimeoutNow to a follower that Raft does not know to have the whole log.
//   - forgetProgress removes a follower and adds it again, to lower what it is known to hold.
//
// Besides, hearVote holds votes back and steps them later, acknowledge drops a suspended leader's acknowledgements, and sendRaft drops every append but a probe.
package consensus

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/placement"
)

// TickEvery is how often Tick is to be called.
const TickEvery = 25 * time.Millisecond

const (
	// A follower hears nothing of its leader while a message is arriving, so on a thin link a large one causes an election.
	maxMessageBytes     = 16 << 10
	maxApplyBytes       = 4 << 20
	maxUncommittedBytes = 64 << 20
)

// phantom is a Raft id that no replica has.
const phantom = 1

// ErrNotLeader means that the request must go to another replica, or be made again later.
var ErrNotLeader = errors.New("this replica is not the leader")

// A Log is the written part of the Raft log, as in raft.Storage. Applied entries may leave it at
// any time, but it still knows their terms.
type Log interface {
	Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error)
	Term(index uint64) (uint64, error)
	FirstIndex() (uint64, error)
	LastIndex() (uint64, error)
}

// State is what a replica keeps beside its log.
type State struct {
	// Cluster tells clusters apart. It is 0 until the replica has met its own.
	Cluster, Term, Vote uint64
}

// Config is what a Node starts from.
type Config struct {
	Name string
	// Members are the replicas to ask while no membership is known.
	Members []entry.Replica
	// Founder is set on a founder that has never applied an entry, so its empty log is no loss.
	Founder bool
	Log     Log
	State   State
	// Applied is the last applied index, and Membership the membership at that index.
	Applied    uint64
	Membership entry.Membership
	// Remembered is the View of the last Write, kept apart from the log. An old or half-copied log
	// cannot tell that the cluster has grown since, or been restored.
	Remembered entry.View
	// Progress is that of the last Write, kept in the same place.
	Progress Progress
	// Noted is the last Output.Note, also kept there.
	Noted entry.Position
	// Gap is set if the log ends at damage.
	Gap Gap
	// Resume is set if the last run, in this process, ended with that write.
	Resume *Install
	// Earlier is what the last run in this process left.
	Earlier *Earlier
	// Started is the wall clock's time. The run's generation starts from it, which saves most runs a round of messages.
	Started time.Time
	// Congested, if set, reports whether messages to or from a peer are waiting in a queue. It must not block.
	Congested func(peer string) bool
	// Queued, if set, returns the bytes of appends that wait to be sent to a peer. It must not block.
	Queued func(peer string) int
	// Enrolled, if set, names the coordinators in the applied catalog.
	Enrolled func() ([]string, error)
	// NeverRan, if set, reports whether the applied catalog has no start of the named replica.
	NeverRan func(name string) bool
	// Spare, if set, reports whether this replica is enrolled as a spare.
	Spare func() bool
	// Suspending, if set, reports whether the log's cluster version lets a leader suspend voters.
	Suspending func() bool
	// Attesting, if set, reports whether the log's cluster version lets a leader have voters note its commits.
	Attesting func() bool
	// Unfed, if set, reports whether some replica may be of release 0.7.0, which takes no standing order. A leader then sends to all by itself,
	// and checks their acknowledgements.
	Unfed func() bool
	// Rand must never repeat an earlier start's numbers.
	Rand   *rand.Rand
	Logger *slog.Logger

	// hasten halves the silence that suspends a voter so many times, for the simulation.
	hasten int

	// heavyBytes, if set, replaces the constant, for the simulation.
	heavyBytes int

	// skipCrossingCheck is for the simulation, like those below. With skipComparing a follower answers as one of release 0.7.0.
	skipCrossingCheck, skipComparing bool

	// The simulation turns rules off, to show that it finds what they prevent.
	skipRecovery, skipRecount, skipConflicts, skipSetAside, skipGenerations bool
}

// A Node is one run of one replica. It drives the Raft library, and decides which messages that may see and send.
//
// Raft hears nothing until recovery has settled, and nothing from a peer's earlier run. Every call ends by draining Raft, so
// nothing that it composed for one run of a peer is sent to the next.
//
// It has no lock: its caller makes one call at a time, and that covers its parts. No part holds the node. The suspender is given
// two of its methods, and some read its term or its ticks.
type Node struct {
	cfg   Config
	id    uint64
	run   uint64
	raft  *raft.RawNode
	out   Output
	ticks int

	// Its own log, and the members by that log.
	raftLog
	members
	appliedAt int // the last tick at which nothing committed was left waiting, or some was applied
	disk      diskWork
	progress  noting
	gap       *gap
	emptied   bool // it started without its log, and has yet to catch up
	// installing says that the run is over but for its writes.
	installing bool
	// comparedUpTo is set while Raft takes an append that repeats committed entries.
	comparedUpTo *uint64

	// Its place in Raft.
	state     State
	written   State // as last handed out to write
	role      raft.StateType
	leader    uint64
	ledFrom   uint64 // the index of its first entry as leader
	ledAt     int    // the tick at which it became the leader
	election  election
	inherited inheritance

	// The others.
	known       entry.View // the newest heard of
	saved       entry.View // as last handed out to write
	peers       map[uint64]*peer
	generations entry.Generations
	mustKnow    entry.Generations // see requireGenerations
	outbidAt    int               // the first tick at which it may take a later generation again
	detector    detector
	suspender   suspender

	// Recovery, and an operator's force.
	recovery  recovery
	suspicion suspicion
	canvass   canvass
	forcing   forcing
	marks     clientMarks

	attestation attestation

	// Replication.
	roundTripTicks int
	heirs          []string
	blamedUntil    int // see watchFed
	distances      placement.Distances

	growth growth
	source source
	load   load
}

// New starts a replica's run. It takes no part in Raft until it has recovered.
func New(cfg Config) (*Node, error) {
	n := &Node{
		cfg: cfg, id: entry.RaftID(cfg.Name), run: cfg.Rand.Uint64(),
		state: cfg.State, written: cfg.State, peers: map[uint64]*peer{},
		known: cfg.Remembered, saved: cfg.Remembered, attestation: attestation{known: cfg.Noted, noted: cfg.Noted},
	}
	n.raftLog = raftLog{stored: cfg.Log, commit: cfg.Applied, applied: cfg.Applied}
	n.members = members{self: cfg.Name, state: &n.state, membership: cfg.Membership}
	n.detector = detector{
		self: cfg.Name, now: &n.ticks, patience: silenceTicks >> cfg.hasten, peers: map[string]liveness{},
		leeway: func(name string) int { return n.roundTripTicks + n.peer(name).graceTicks },
	}
	n.suspender = suspender{members: &n.members, detector: &n.detector, followers: n}
	n.marks = clientMarks{log: &n.raftLog, now: &n.ticks, enrolled: cfg.Enrolled, heard: map[string]hearing{}}
	if cfg.Gap != nil {
		n.gap = &gap{Gap: cfg.Gap, nonce: n.fresh(), lacking: map[string]bool{}}
	}
	err := n.readLog()
	if err != nil {
		return nil, err
	}
	if n.known.Version == 0 {
		n.known.Replicas = cfg.Members
	}
	n.durable, n.emptied = n.last, n.last.Index == 0 && !cfg.Founder
	n.recall(cfg.Progress)
	n.setGeneration(cfg.Name, entry.Generation{Number: max(uint64(max(cfg.Started.UnixMilli(), 0)), n.generations[cfg.Name].Number+1), Draw: n.fresh()})
	if n.state.Term < n.last.Term {
		n.state.Term = n.last.Term + 1 // The state was lost, so the last entry may have come from a later leader.
	}
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        n.id,
		ElectionTick:              quorumTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   storage{Log: cfg.Log, node: n},
		Applied:                   cfg.Applied,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs:           1, // Streams send the entries, so the fewer appends Raft composes the better.
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{cfg.Logger},
	})
	if err != nil {
		return nil, err
	}
	n.recovery.settled = cfg.skipRecovery
	n.reopen(cfg.Earlier)
	n.resume(cfg.Resume)
	n.mustKnow = n.generations
	n.commitNoted()
	n.beginRound()
	return n, nil
}

// readLog notes the view at the applied index, and what the log has after it.
func (n *Node) readLog() (err error) {
	log := n.cfg.Log
	if n.last.Term, err = log.Term(n.applied); err != nil {
		return err
	}
	n.last.Index = n.applied
	n.noteApplied(n.last.Term)
	end, err := log.LastIndex()
	for err == nil && n.last.Index < end {
		var entries []*raftpb.Entry
		entries, err = log.Entries(n.last.Index+1, end+1, maxApplyBytes)
		n.noteAppended(entries)
	}
	return err
}

// Tick moves the node's time on by TickEvery. Ticks that a starved process
// misses are to be dropped, so that its own pause does not look like the leader's.
func (n *Node) Tick() {
	if n.installing {
		return
	}
	if n.ticks++; n.applied >= n.commit {
		n.appliedAt = n.ticks
	}
	n.tickLoad()
	n.dropGivenUpView()
	n.greet()
	n.tickGap()
	n.tickCanvass()
	n.commitNoted()
	n.tickForce()
	n.tickRecovery()
	switch {
	case n.role == raft.StateLeader:
		n.tickLeader()
		n.attest(true)
	case n.recovery.settled:
		n.commitKnownMembership()
		n.tickElection()
	}
	n.tickStreams()
	n.drain()
}

// Propose appends a command to the leader's log. It is committed only if an
// entry is applied at the returned position. The log keeps a copy of data, which Raft makes.
func (n *Node) Propose(data []byte) (entry.Position, error) {
	return n.propose(func() error { return n.raft.Propose(data) })
}

func (n *Node) propose(to func() error) (entry.Position, error) {
	if n.growing() || n.suspended(n.cfg.Name) || to() != nil {
		return entry.Position{}, ErrNotLeader
	}
	n.drain()
	return n.last, nil
}

// Read asks for the index that a linearizable read must wait for. The answer
// comes in Output.Reads, unless leadership is lost first.
func (n *Node) Read(context []byte) error {
	// Raft holds a read until the leader has committed in its own term, but not a
	// sole voter's. After a start its commit index is behind what it has returned.
	if n.role != raft.StateLeader || len(n.membership.Voters()) == 1 && n.commit < n.ledFrom || n.suspended(n.cfg.Name) {
		return ErrNotLeader
	}
	n.raft.ReadIndex(context)
	n.drain()
	return nil
}
