package placement

import (
	"slices"
	"time"
)

const (
	// A move must gain leastGain, a fifth of the leader's cost, and what slow disks add to its election.
	leastGain = 8 * time.Millisecond
	// The usual gain must last a second, and others in proportion, within these bounds.
	usualGain           = 40 * time.Millisecond
	leastHold, mostHold = 300 * time.Millisecond, 3 * time.Second
	// A write that begins a segment or changes the catalog takes up to five syncs. When all disks are slow, whichever
	// replica is making one looks slowest. So the gain must outlast it, which is less than heldElections elections.
	heldElections = 3
	// On machines that are short of CPU, whichever replica leads looks slowest. So after manyLeaders within
	// lately, any gain must last waryHold, unless failingDisk of it is in the disks.
	manyLeaders      = 4
	failingDisk      = 200 * time.Millisecond
	lately, waryHold = 30 * time.Second, 10 * time.Second
)

// A Mover decides when a leader hands over. The zero value is ready.
type Mover struct {
	better map[string]time.Time // from when each has been enough better than the leader
	term   uint64
	began  [manyLeaders]time.Time // when the latest leaders did, the earliest first
}

// Follow notes the term of a leader, which may be another replica.
func (m *Mover) Follow(now time.Time, term uint64) {
	if term != m.term {
		copy(m.began[:], m.began[1:])
		m.term, m.began[manyLeaders-1] = term, now
	}
}

// Heir returns the replica that the leader should now hand over to, if any.
func (m *Mover) Heir(now time.Time, leader string, ranked []Candidate) (name string, move bool) {
	own := slices.IndexFunc(ranked, func(c Candidate) bool { return c.Name == leader })
	before := m.better
	m.better = map[string]time.Time{}
	for _, c := range ranked[:max(own, 0)] {
		gain := ranked[own].Cost - c.Cost
		if gain < max(leastGain, ranked[own].Cost/5, c.Election) {
			break
		}
		since, was := before[c.Name]
		if !was {
			since = now
		}
		m.better[c.Name] = since
		// A worse one whose time is up waits for the best to prove itself.
		if c == ranked[0] && now.Sub(since) >= max(m.hold(now, gain, ranked[own].Sync-c.Sync), heldElections*c.Election) {
			m.better = nil
			return c.Name, true
		}
	}
	return "", false
}

func (m *Mover) hold(now time.Time, gain, ofDisk time.Duration) time.Duration {
	if now.Sub(m.began[0]) < lately && ofDisk < failingDisk {
		return waryHold
	}
	return min(max(time.Duration(float64(time.Second)*usualGain.Seconds()/gain.Seconds()), leastHold), mostHold)
}
