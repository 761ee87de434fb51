package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// unattested has leaders ask for no notes of their commits, as before cluster version 5.
var unattested = Config{Attesting: func() bool { return false }}

// A lostZoneSim ends in a power cut that destroys a minority of the replicas, and the coordinator that has returned every verdict.
// The rest are forced, and some of them may be on old disks.
type lostZoneSim struct {
	*sim
	// hasty returns a verdict as soon as the leader has applied it.
	hasty bool
	// returned has the saves that the coordinator has returned, and seen the last index that was looked at for them.
	returned []*raftpb.Entry
	seen     uint64
	// snapshots are of whole machines.
	snapshots map[*machine]machine
}

// load plays so many steps, in which every leader takes saves, and replies once it may.
func (z *lostZoneSim) load(steps int) {
	for range steps {
		for _, m := range z.machines {
			if z.rand.IntN(3) == 0 {
				z.propose(m)
			}
		}
		z.step()
		for _, m := range z.machines {
			z.reply(m)
		}
	}
}

func (z *lostZoneSim) reply(m *machine) {
	if m.node == nil || m.frozen || !m.node.Status().Leader {
		return
	}
	last := m.node.applied
	if !z.hasty {
		last = min(last, m.node.Attested())
	}
	for ; z.seen < last; z.seen++ {
		if e := m.disk.entries[z.seen]; hasVerdicts(e) {
			z.returned = append(z.returned, e)
		}
	}
}

// strandLeader leaves the leader with saves that the others then replace. It returns that leader, if there is one.
func (z *lostZoneSim) strandLeader() *machine {
	stranded := z.leader()
	if stranded == nil {
		return nil
	}
	z.cutOff(stranded)
	z.load(2 + z.rand.IntN(5))
	for _, m := range z.machines {
		z.snapshots[m] = machine{disk: m.disk.clone(), progress: m.progress, view: m.view, noted: m.noted}
	}
	z.load(40 + z.rand.IntN(40))
	return stranded
}

// loseZone plays a seed. It reports whether a minority of the disks were lost or old, so that nothing may be missing.
func (z *lostZoneSim) loseZone() (mostAreGood bool) {
	z.keepDisks = true
	z.serves(400)
	z.loss, z.lateness = 0.05*z.rand.Float64(), 0.3*z.rand.Float64()
	for range z.rand.IntN(8) {
		z.load(z.rand.IntN(30))
		z.injure()
	}
	z.blocked = nil
	z.revive()
	z.load(60 + z.rand.IntN(40))

	order := slices.Clone(z.machines)
	z.rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	minority, old := len(order)/2, 0
	lost := 1 + z.rand.IntN(minority)
	if z.rand.IntN(2) == 0 {
		if stranded := z.strandLeader(); stranded != nil { // It survives, on its own disk.
			order = append(slices.DeleteFunc(order, func(m *machine) bool { return m == stranded }), stranded)
			old = z.rand.IntN(minority + 1)
		}
	}
	for _, m := range order {
		z.crash(m)
	}
	for _, m := range order[lost : lost+old] {
		was := z.snapshots[m]
		m.disk, m.progress, m.view, m.noted, m.forgetful = was.disk, was.progress, was.view, was.noted, true
		z.count("old disks")
	}
	z.packets, z.blocked = nil, nil
	z.forceAll(order[lost:])
	return lost+old <= minority
}

// forceAll starts the survivors, and repeats the operator's command until they serve.
func (z *lostZoneSim) forceAll(survivors []*machine) {
	for _, m := range survivors {
		z.start(m)
	}
	for try := 0; try < 10 && z.leader() == nil; try++ {
		z.run(60)
		order := entry.ForceOrder{With: z.names(survivors...), WithoutCoordinators: []string{"c1"}}
		var replies []entry.ForceReply
		for _, m := range survivors {
			replies = append(replies, z.press(m, order))
		}
		order.Complete(entry.JoinForceReplies(replies))
		for _, m := range survivors {
			z.press(m, order)
		}
		z.until(200, func() bool { return z.leader() != nil })
	}
	if z.loss, z.lateness = 0, 0; !z.commits(400) {
		z.violate("service did not return:%s", z.sim)
	}
}

// press repeats an order while the replica refuses it, as it does if a peer's answer is late.
func (z *lostZoneSim) press(m *machine, order entry.ForceOrder) entry.ForceReply {
	for range 30 {
		if reply, err := z.order(m, order, z.clock()); err == nil {
			return reply
		}
		z.step()
	}
	return entry.ForceReply{}
}

func simulateLostZone(seed uint64, replicas int, rules Config, hasty bool) *lostZoneSim {
	rules.Enrolled = func() ([]string, error) { return []string{"c1"}, nil }
	z := &lostZoneSim{sim: newSim(seed, replicas, 0, rules), hasty: hasty, snapshots: map[*machine]machine{}}
	mostAreGood := z.loseZone()
	for _, returned := range z.returned {
		var kept *raftpb.Entry
		if returned.GetIndex() <= uint64(len(z.committed)) {
			kept = z.committed[returned.GetIndex()-1]
		}
		switch {
		case kept != nil && same(kept, returned):
		case mostAreGood:
			z.violate("lost verdict: entry %d was returned, and is not in the log", returned.GetIndex())
		case kept != nil && hasVerdicts(kept) && !entry.IsUnconfirmed(kept.GetData()) && z.history.Replaces(entry.HistoryOf(kept.GetTerm())):
			z.violate("second verdict: the force committed another entry in the place of %d, which was returned", returned.GetIndex())
		default:
			z.count("losses with most disks")
		}
	}
	return z
}

func TestRandomLostZonesLoseNoVerdictAndGiveNoSecond(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			counts := map[string]int{}
			for seed := *firstSeed; seed < *firstSeed+max(*seeds, 40); seed++ {
				z := simulateLostZone(seed, replicas, Config{}, false)
				if z.violation != nil {
					t.Errorf("seed %d: %v", seed, z.violation)
				}
				for event, count := range z.counts {
					counts[event] += count
				}
			}
			t.Log(counts)
			for _, event := range []string{"forces", "old disks", "ends of logs set aside", "losses with most disks"} {
				require.Positive(t, counts[event], event)
			}
		})
	}
}

func TestALostZoneNeedsBothAttestingAndSettingAside(t *testing.T) {
	for want, play := range map[string]func(seed uint64) *lostZoneSim{
		"lost verdict":   func(seed uint64) *lostZoneSim { return simulateLostZone(seed, 3, unattested, true) },
		"second verdict": func(seed uint64) *lostZoneSim { return simulateLostZone(seed, 3, Config{skipSetAside: true}, false) },
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(100) {
				if err := play(seed).violation; err != nil && strings.Contains(err.Error(), want) {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Fatal("the simulation is too gentle to find what the rule prevents")
		})
	}
}

func TestAnEntryIsAttestedOnlyOnceAMajorityHasNotedItsCommit(t *testing.T) {
	s, m := serving(t, 5, Config{})
	deaf := s.names(m[2:]...)
	s.blocked = func(_, to string, sent Message) bool { return sent.kind == kindNote && slices.Contains(deaf, to) }
	s.propose(m[0])
	saved := m[0].node.last
	s.run(10)
	require.Equal(t, saved.Index, m[0].node.applied)
	require.Less(t, m[0].node.Attested(), saved.Index)

	s.packets, deaf = nil, deaf[1:] // The first requests are lost.
	m[2].slowness = 1 << 30
	s.run(10)
	require.Less(t, m[0].node.Attested(), saved.Index, "the third note is not on disk")
	m[2].slowness = 0
	s.run(1)
	require.Equal(t, saved.Index, m[0].node.Attested())
}
