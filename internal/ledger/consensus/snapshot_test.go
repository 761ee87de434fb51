package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// This file adds packing to the simulation. A disk keeps its packed entries for the checks, and hides them from its node.

type snapshot []*raftpb.Entry

func (s snapshot) Last() entry.Position { return end(s) }

func (s snapshot) Term(index uint64) uint64 {
	if index == 0 || index > uint64(len(s)) {
		return 0
	}
	return s[index-1].GetTerm()
}

// A transfer is a snapshot on its way to a run of a replica.
type transfer struct {
	offer    *Offer
	to       *Node
	content  snapshot
	slowness int
}

// pack has each replica trim its log now and then, and fetch what it was offered, slowly.
func (s *sim) pack() {
	for _, m := range s.machines {
		if m.node == nil || m.frozen {
			continue
		}
		if applied := min(m.node.applied, uint64(len(m.disk.entries))); applied > m.disk.packed+1 && s.rand.IntN(s.packEvery) == 0 {
			m.disk.packed += 1 + s.rand.Uint64N(applied-m.disk.packed-1)
			m.disk.commit = max(m.disk.commit, m.disk.packed)
		}
		switch t := m.transfer; {
		case t == nil || s.rand.IntN(t.slowness) > 0:
		case t.to != m.node:
			m.transfer = nil
		case t.content == nil:
			// The sender may have lost its disk since, or have been restored.
			from := s.machine(t.offer.From).disk
			if t.offer.Feeder != "" && s.rand.IntN(2) == 0 {
				from = s.machine(t.offer.Feeder).disk
				s.count("snapshots from feeders")
			}
			t.content = append(snapshot{}, from.entries[:from.packed]...)
		default:
			m.transfer = nil
			s.on(m, func(n *Node) {
				if n.Install(t.offer, t.content) {
					s.count("snapshots")
				} else {
					s.count("snapshots refused")
				}
			})
		}
	}
}

// install checks that a replica gives up nothing that is committed.
func (s *sim) install(m *machine, content snapshot) {
	d := m.disk
	if next := len(content); next < min(len(d.entries), len(s.committed)) && same(d.entries[next], s.committed[next]) && s.current(m) {
		s.violate("lost entry: %s gave up entry %d for a snapshot", m.name, next+1)
	}
	d.entries, d.packed, d.commit = slices.Clone(content), uint64(len(content)), uint64(len(content))
}

func packing(s *sim) { s.packEvery = 1 << s.rand.IntN(7) }

func TestRandomPacking(t *testing.T) {
	for name, run := range map[string]func(seed uint64) *sim{
		"3 replicas":              func(seed uint64) *sim { return simulate(seed, 3, 0, Config{}, packing) },
		"5 replicas and 2 spares": func(seed uint64) *sim { return simulate(seed, 5, 2, Config{}, packing) },
		"operations on 1 and 2":   func(seed uint64) *sim { return operate(seed, 1, 2, nothing, packing) },
		"operations on 3 and 2":   func(seed uint64) *sim { return operate(seed, 3, 2, nothing, packing) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var taken, refused int
			for seed := *firstSeed; seed < *firstSeed+*seeds/2; seed++ {
				s := run(seed)
				if s.violation != nil {
					t.Errorf("seed %d: %v", seed, s.violation)
				}
				taken, refused = taken+s.counts["snapshots"], refused+s.counts["snapshots refused"]
			}
			t.Logf("%d snapshots taken and %d refused", taken, refused)
			require.Positive(t, taken)
		})
	}
}

func TestASnapshotIsRefusedIfMattersHaveChangedSinceTheOffer(t *testing.T) {
	s := newSim(1, 3, 0, Config{})
	require.True(t, s.serves(500))
	m := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m != s.leader() })]
	term, held := m.term(), snapshot(m.disk.entries)
	longer := func(log snapshot, term uint64) snapshot {
		return append(slices.Clip(log), &raftpb.Entry{Term: &term, Index: new(uint64(len(log) + 1))})
	}
	ahead := longer(held, term)
	other := slices.Clone(ahead)
	other[m.node.applied-1] = &raftpb.Entry{Term: new(term - 1)}
	require.False(t, m.node.Install(&Offer{term: term, at: held[:2].Last()}, held), "the log has caught up")
	require.False(t, m.node.Install(&Offer{term: term - 1, at: ahead.Last()}, ahead), "another replica leads")
	require.False(t, m.node.Install(&Offer{term: term, at: ahead.Last()}, longer(ahead, term+1)), "the sender is in a later term")
	require.False(t, m.node.Install(&Offer{term: term, at: longer(ahead, term).Last()}, ahead), "the sender has an old disk")
	require.False(t, m.node.Install(&Offer{term: term, at: ahead.Last()}, other), "it has other entries than were applied")
	require.True(t, m.node.Install(&Offer{term: term, at: ahead.Last()}, ahead))
}

func TestAReplicaThatTakesASnapshotNeedsOnlyTheLeader(t *testing.T) {
	t.Parallel()
	s := newSim(1, 3, 0, Config{}, func(s *sim) { s.packEvery = 4 })
	require.True(t, s.serves(500))
	leader := s.leader()
	others := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == leader })
	others[0].frozen, s.loss = true, 0.01
	for leader.disk.packed < uint64(len(others[0].disk.entries))+2*maxInflightMessages {
		s.propose(leader)
		s.step()
	}
	s.crash(others[1])
	others[0].frozen, s.packets = false, nil
	require.True(t, s.serves(1000), s)
	require.NoError(t, s.violation)
	require.Positive(t, s.counts["snapshots"])
}
