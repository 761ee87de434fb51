// Package placement works out which replica can do a leader's jobs and would save verdicts soonest, and when
// that is worth a change of leader. It touches no socket or clock.
package placement

import (
	"cmp"
	"slices"
	"time"
)

const (
	// relayPenalty is added for a coordinator that reaches a leader only through a follower.
	relayPenalty = 200 * time.Millisecond
	// unreachable is the cost for one that cannot reach it at all.
	unreachable = time.Second
	// preference is taken off the cost of the replica that an operator has chosen. It outweighs
	// the distances of a continent, but not a failing disk or a cut.
	preference = 150 * time.Millisecond
	// starvedPenalty outweighs that preference.
	starvedPenalty = 200 * time.Millisecond
	// longestQueue is the most that load adds to a cost: about the longest queue that admission lets stand.
	longestQueue = 120 * time.Millisecond
	// A replica is starved if it takes starvedBy times as long as half of the replicas over the same work. Once its saves wait
	// starvedQueue, that queue would not follow the lead.
	starvedBy, starvedQueue = 2, 30 * time.Millisecond
	// electionWrites come in turn before a new leader saves anything: the votes, and its first entry.
	electionWrites = 2
)

// RoundTrips are one node's, to each replica that it hears, by name.
type RoundTrips map[string]time.Duration

// A Replica is a voter that is up.
type Replica struct {
	// Fit says that it has caught up and can take writes.
	Fit bool
	// Sync is how long a write to its log takes.
	Sync       time.Duration
	RoundTrips RoundTrips
	// Apply is how long it takes to apply a verdict, or 0 if the load is too light to tell.
	Apply time.Duration
	// Unable has what it could not do if it led.
	Unable Duties
}

// A Coordinator is a client of the ledger.
type Coordinator struct {
	// Weight is in proportion to its saves.
	Weight     uint64
	RoundTrips RoundTrips
	// Late is how much longer its saves take than they lately have at best.
	Late time.Duration
}

// A Network is all that has been measured.
type Network struct {
	Replicas     map[string]Replica
	Coordinators []Coordinator
	Quorum       int
	// Preferred is the operator's choice, or empty.
	Preferred string
	// Queue is how long saves or pings wait at Leader beyond their distance. It would follow the lead, so it is not held against it.
	Leader string
	Queue  time.Duration
}

// A Candidate is a replica, with the mean time that a save would take if it led.
type Candidate struct {
	Name string
	Cost time.Duration
	// Sync is that of its own disk.
	Sync time.Duration
	// Election is what the disks would add to the pause of a hand-over to it.
	Election time.Duration
	Unable   Duties
}

func (c Candidate) String() string { return "{" + c.Name + " " + c.Cost.String() + "}" }

// Rank returns the replicas that could lead, the best first: by what they can do, and then by their cost.
func (n Network) Rank() (ranked []Candidate) {
	leader := n.Replicas[n.Leader]
	rescue := n.Starved(leader) && n.Queue >= starvedQueue
	for name, r := range n.Replicas {
		if commit, ok := n.Commit(r); ok && r.Fit {
			c := Candidate{Name: name, Cost: commit + n.reach(name), Sync: r.Sync, Election: electionWrites * max(r.Sync, n.QuorumSync())}
			c.Unable = r.Unable
			if name == n.Preferred {
				c.Cost -= preference
			}
			switch {
			case n.Starved(r) && (name != n.Leader || rescue):
				c.Cost += starvedPenalty
			case rescue: // Its neighbour may be nearly as slow, so speed counts for more than distance.
				c.Cost += time.Duration(float64(starvedPenalty/starvedBy) * r.Apply.Seconds() / leader.Apply.Seconds())
			case name == n.Leader:
				c.Cost -= min(n.Queue, longestQueue)
			}
			ranked = append(ranked, c)
		}
	}
	slices.SortFunc(ranked, func(a, b Candidate) int {
		return cmp.Or(cmp.Compare(a.Unable, b.Unable), cmp.Compare(a.Cost, b.Cost), cmp.Compare(a.Name, b.Name))
	})
	return ranked
}

// Starved reports whether a replica completes its work much more slowly than half of the replicas do.
func (n Network) Starved(r Replica) bool {
	quicker := 0
	for _, other := range n.Replicas {
		if other.Apply > 0 && starvedBy*other.Apply <= r.Apply {
			quicker++
		}
	}
	return 2*quicker >= len(n.Replicas) && quicker > 0
}

// QuorumSync is how long a write takes on the slowest disk of the quickest majority, or of all if fewer are up.
func (n Network) QuorumSync() time.Duration {
	syncs := []time.Duration{0}
	for _, r := range n.Replicas {
		syncs = append(syncs, r.Sync)
	}
	slices.Sort(syncs)
	return syncs[min(n.Quorum, len(n.Replicas))]
}

// Commit is the time for a majority to write an entry. A leader applies only what it has written itself.
func (n Network) Commit(leader Replica) (time.Duration, bool) {
	acks := []time.Duration{0}
	for name, roundTrip := range leader.RoundTrips {
		if follower := n.Replicas[name]; follower.Fit {
			acks = append(acks, roundTrip+follower.Sync)
		}
	}
	if slices.Sort(acks); len(acks) < n.Quorum {
		return 0, false
	}
	return max(leader.Sync, acks[n.Quorum-1]), true
}

// reach is the coordinators' mean round trip to a leader.
func (n Network) reach(leader string) time.Duration {
	var sum, weights float64
	for _, c := range n.Coordinators {
		best, direct := c.RoundTrips[leader]
		if !direct {
			best = unreachable
			for name, first := range c.RoundTrips {
				if second, ok := n.Replicas[name].RoundTrips[leader]; ok {
					best = min(best, first+second+relayPenalty)
				}
			}
		}
		weight := float64(c.Weight) + 1
		sum, weights = sum+weight*float64(best), weights+weight
	}
	return time.Duration(sum / max(weights, 1))
}
