package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// noteOf returns the note that goes with a write, with a copy if it may have one.
func (m *machine) noteOf(w Write) Progress {
	if next, ok := m.progress.Beside([]Write{w}, m.disk.state, m.disk); ok && len(m.disk.beyond) == 0 {
		return next
	}
	return w.Progress
}

// tear is a power cut that leaves the note of a write, and only some of its entries. It reports whether that can happen.
func (s *sim) tear(m *machine, w Write) bool {
	noted := m.noteOf(w)
	if len(noted.Copy.Entries) == 0 {
		return false
	}
	w.Entries = w.Entries[:s.now%len(w.Entries)]
	s.write(m, w)
	m.progress = noted
	s.count("torn beside the note")
	return true
}

// finishWrite is what a start does with the note's copy.
func (s *sim) finishWrite(m *machine) {
	if rest, fits := m.progress.Copy.Rest(m.disk.state, m.disk); fits && len(m.disk.beyond) == 0 && s.without != copies {
		noted := m.progress
		rest.View = m.view
		s.write(m, rest)
		m.progress = noted
	}
}

// cutPower stops all replicas at once under load, ten times, and reports whether they always serve again unaided.
func cutPower(seed uint64, replicas int, without safeguard) (*sim, bool) {
	s := newSim(seed, replicas, 0, Config{})
	s.without = without
	for range 10 {
		if !s.serves(300) {
			return s, false
		}
		for _, m := range s.machines {
			m.slowness = 2 + s.rand.IntN(8)
		}
		for range 1 + s.rand.IntN(10) {
			if leader := s.leader(); leader != nil { // A follower's late round can end the first lead after a start.
				s.propose(leader)
			}
			s.step()
		}
		for _, m := range s.machines {
			s.crash(m)
			m.slowness = 0
		}
		s.packets = nil
		s.revive()
	}
	return s, true
}

func TestRandomPowerCutsBesideTheNote(t *testing.T) {
	t.Parallel()
	var torn, stoppedWithout int
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		replicas := []int{1, 3, 5}[seed%3]
		s, served := cutPower(seed, replicas, nothing)
		require.NoError(t, s.violation, "seed %d", seed)
		require.True(t, served, "seed %d: %s", seed, s)
		torn += s.counts["torn beside the note"]
		if _, served := cutPower(seed, replicas, copies); !served {
			stoppedWithout++
		}
	}
	require.Greater(t, torn, int(*seeds))
	require.Positive(t, stoppedWithout, "the simulation is too gentle to find what the copy prevents")
}

func TestACopyFollowsOnlyItsOwnLog(t *testing.T) {
	logOf := func(terms ...uint64) *disk {
		d := new(disk)
		for i, term := range terms {
			d.entries = append(d.entries, &raftpb.Entry{Term: &term, Index: new(uint64(i + 1))})
		}
		return d
	}
	copied, own := Copy{Cluster: 7, Entries: logOf(1, 2, 2, 2, 2).entries[3:]}, State{Cluster: 7, Term: 2}
	for name, c := range map[string]struct {
		state State
		log   *disk
		fits  bool
		rest  int
	}{
		"it lacks all":    {own, logOf(1, 2, 2), true, 2},
		"it lacks a part": {own, logOf(1, 2, 2, 2), true, 1},
		"it is further":   {own, logOf(1, 2, 2, 2, 2, 2), true, 0},
		"it is older":     {own, logOf(1, 2), false, 0},
		"an earlier tail": {own, logOf(1, 1, 1), false, 0},
		"a later term":    {State{Cluster: 7, Term: 3}, logOf(1, 2, 3), false, 0},
		"another ledger":  {State{Cluster: 8, Term: 2}, logOf(1, 2, 2), false, 0},
	} {
		rest, fits := copied.Rest(c.state, c.log)
		require.Equal(t, c.fits, fits, name)
		require.True(t, slices.Equal(copied.Entries[2-c.rest:], rest.Entries), name)
	}
}
