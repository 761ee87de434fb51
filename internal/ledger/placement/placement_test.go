package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const ms = time.Millisecond

// zones has two replicas in the east, two in the centre and one in the west, and most of the load in the east.
func zones() Network {
	between := map[string]time.Duration{"ec": 20 * ms, "ew": 62 * ms, "cw": 45 * ms}
	from := func(node string) RoundTrips {
		trips := RoundTrips{}
		for _, name := range []string{"e1", "e2", "c1", "c2", "w1"} {
			trips[name] = between[node[:1]+name[:1]] + between[name[:1]+node[:1]]
		}
		delete(trips, node)
		return trips
	}
	n := Network{Replicas: map[string]Replica{}, Quorum: 3, Coordinators: []Coordinator{{9999, from("e"), 0}, {0, from("w"), 0}}}
	for name := range from("e") {
		n.Replicas[name] = Replica{Fit: true, Sync: ms, RoundTrips: from(name)}
	}
	return n
}

func TestRank(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*Network)
		best   string
		cost   time.Duration
	}{
		"no fault":         {func(*Network) {}, "e1", 21 * ms},
		"load in the west": {func(n *Network) { n.Coordinators[1].Weight = 1e9 }, "w1", 46 * ms},
		"a slow disk":      {func(n *Network) { n.Replicas["e1"] = Replica{true, 300 * ms, n.Replicas["e1"].RoundTrips, 0, 0} }, "e2", 21 * ms},
		"catching up":      {func(n *Network) { n.Replicas["e1"] = Replica{false, ms, n.Replicas["e1"].RoundTrips, 0, 0} }, "e2", 21 * ms},
		"cut off":          {func(n *Network) { delete(n.Coordinators[0].RoundTrips, "e1") }, "e2", 21 * ms},
		"preferred":        {func(n *Network) { n.Preferred = "w1" }, "w1", (62+46)*ms - preference},
		"a zone lost": {func(n *Network) {
			delete(n.Replicas, "e1")
			delete(n.Replicas, "e2")
		}, "c1", 66 * ms},
	} {
		n := zones()
		c.change(&n)
		best := n.Rank()[0]
		require.Equal(t, c.best, best.Name, name)
		require.InDelta(t, c.cost, best.Cost, float64(ms), name)
	}
}

func TestAStarvedLeaderGivesWayOnlyOnceSavesWaitAndOthersAreQuicker(t *testing.T) {
	for name, c := range map[string]struct {
		slow  []string
		queue time.Duration
		best  string
	}{
		"starved":          {[]string{"e1"}, 60 * ms, "e2"},
		"with no queue":    {[]string{"e1"}, ms, "e1"},
		"merely full":      {nil, 60 * ms, "e1"},
		"its whole zone":   {[]string{"e1", "e2"}, 60 * ms, "c1"},
		"most are as slow": {[]string{"e1", "c1", "c2"}, 60 * ms, "e1"},
	} {
		n := zones()
		n.Leader, n.Queue = "e1", c.queue
		for replica, r := range n.Replicas {
			if r.Apply = 2 * time.Microsecond; slices.Contains(c.slow, replica) {
				r.Apply = 5 * time.Microsecond
			}
			n.Replicas[replica] = r
		}
		assert.Equal(t, c.best, n.Rank()[0].Name, name)
		if neighbour := n.Replicas["e2"]; name == "starved" {
			neighbour.Apply = 3900 * time.Nanosecond
			n.Replicas["e2"] = neighbour
			assert.Equal(t, "c1", n.Rank()[0].Name, "its neighbour is nearly as slow")
		}
	}
}

func TestALargerGainMovesTheLeadSooner(t *testing.T) {
	for own, want := range map[time.Duration]time.Duration{25 * ms: 0, 40 * ms: 2 * time.Second, 320 * ms: leastHold} {
		var m Mover
		var moved time.Duration
		for began, at := time.Now(), time.Duration(0); at < time.Minute && moved == 0; at += 50 * ms {
			if heir, move := m.Heir(began.Add(at), "a", []Candidate{{Name: "b", Cost: 20 * ms}, {Name: "a", Cost: own}}); move {
				require.Equal(t, "b", heir)
				moved = at
			}
		}
		require.Equal(t, want, moved)
	}
}

func TestTheLeadDoesNotGoToAReplicaThatWasBetterForAMoment(t *testing.T) {
	var m Mover
	began := time.Now()
	for at := time.Duration(0); at < time.Minute; at += 50 * ms {
		lucky := []string{"b", "c"}[at/(200*ms)%2]
		_, move := m.Heir(began.Add(at), "a", []Candidate{{Name: lucky, Cost: 20 * ms}, {Name: "a", Cost: 320 * ms}})
		require.False(t, move)
	}
}

func TestTheLeadRestsIfWhoeverHasItLooksSlowest(t *testing.T) {
	var m Mover
	began, moves := time.Now(), uint64(0)
	for at := time.Duration(0); at < time.Minute; at += 50 * ms {
		m.Follow(began.Add(at), 1+moves)
		if _, move := m.Heir(began.Add(at), "leader", []Candidate{{Name: "other", Cost: 20 * ms}, {Name: "leader", Cost: 320 * ms}}); move {
			moves++
		}
	}
	require.InDelta(t, 8, moves, 3)
}

func TestAFailingDiskMovesALeadThatRests(t *testing.T) {
	var m Mover
	began := time.Now()
	for term := range uint64(manyLeaders) {
		m.Follow(began, 1+term)
	}
	ranked := []Candidate{{Name: "other", Cost: 20 * ms}, {Name: "leader", Cost: 320 * ms, Sync: 300 * ms}}
	m.Heir(began, "leader", ranked)
	_, move := m.Heir(began.Add(leastHold), "leader", ranked)
	require.True(t, move)
}

func TestAQueueIsNotADistance(t *testing.T) {
	least, now := new(Least), time.Now()
	least.Note(now, time.Millisecond)
	for second := time.Second; second < 2*leastSpan; second += time.Second {
		assert.Equal(t, time.Millisecond, least.Note(now.Add(second), 50*time.Millisecond))
	}
	assert.Equal(t, 50*time.Millisecond, least.Note(now.Add(2*leastSpan), 50*time.Millisecond), "but a new route is")
}

func TestALeaderIsNotBlamedForItsQueue(t *testing.T) {
	best := func(sync, queue time.Duration) string {
		replicas := map[string]Replica{"full": {Fit: true, Sync: sync}, "idle": {Fit: true}}
		return Network{Replicas: replicas, Quorum: 1, Leader: "full", Queue: queue}.Rank()[0].Name
	}
	assert.Equal(t, "idle", best(12*time.Millisecond, 0))
	assert.Equal(t, "full", best(12*time.Millisecond, 30*time.Millisecond))
	assert.Equal(t, "idle", best(300*time.Millisecond, time.Second), "a failing disk has a queue too")
}

func TestAQueueOrASilenceChangesNoDistance(t *testing.T) {
	d, now := Distances{}, time.Now()
	for _, trips := range []RoundTrips{{"b": 20 * ms}, {"b": 300 * ms}, {}} {
		d.Note(now, map[string]Replica{"a": {RoundTrips: trips}, "b": {Sync: ms}})
		distance, known := d.Between("a", "b")
		require.True(t, known)
		require.Equal(t, 21*ms, distance)
		now = now.Add(time.Second)
	}
}
