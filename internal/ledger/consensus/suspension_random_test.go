package consensus

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// suspending has leaders suspend silent voters, as from cluster version 4.
var suspending = Config{Suspending: func() bool { return true }}

// hastily does so after 0.25 to 2 s, so that most of a simulation's faults cause a suspension.
func hastily(s *sim) {
	s.rules.Suspending, s.rules.hasten = suspending.Suspending, 1+s.rand.IntN(4)
}

// suspensions counts the committed memberships that suspend anybody.
func (s *sim) suspensions() (count int) {
	for _, membership := range s.memberships {
		if len(membership.Suspended()) > 0 {
			count++
		}
	}
	return count
}

// checkQuorum finds an entry that is applied before a majority of all the voters have written it, not counting the suspended ones.
func (s *sim) checkQuorum(at int) {
	e, holders := s.committed[at], 0
	membership := (&disk{entries: s.committed}).membershipAt(uint64(at))
	for _, name := range membership.Voters() {
		m := s.machine(name)
		holds := len(m.disk.entries) > at && same(m.disk.entries[at], e)
		if (holds || m.forgetful) && !membership.Suspends(name) {
			holders++
		}
	}
	if holders < membership.Quorum() {
		s.violate("small quorum: entry %d is applied, and %d active replicas have it", at+1, holders)
	}
}

func (s *sim) stepAndCheckQuorums() {
	before := len(s.committed)
	s.step()
	for at := before; at < len(s.committed); at++ {
		s.checkQuorum(at)
	}
}

func eachSeed(t *testing.T, count uint64, play func(seed uint64) *sim) {
	t.Helper()
	t.Parallel()
	var suspensions int
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		s := play(seed)
		if s.violation != nil {
			t.Errorf("seed %d: %v", seed, s.violation)
		}
		suspensions += s.suspensions()
	}
	t.Logf("%d suspensions", suspensions)
	require.Greater(t, suspensions, int(count)/2)
}

// The other simulations' faults and operations, while voters are suspended and reinstated.
func TestRandomSuspensions(t *testing.T) {
	for _, size := range [][2]int{{3, 0}, {5, 0}, {3, 2}, {5, 2}} {
		t.Run(fmt.Sprintf("faults of %d replicas and %d spares", size[0], size[1]), func(t *testing.T) {
			eachSeed(t, *seeds, func(seed uint64) *sim { return simulate(seed, size[0], size[1], Config{}, hastily) })
		})
	}
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprintf("twins among %d replicas", replicas), func(t *testing.T) {
			eachSeed(t, *seeds/2, func(seed uint64) *sim { return simulate(seed, replicas, 0, Config{}, hastily, withTwins) })
		})
		t.Run(fmt.Sprintf("old disks beside those that missed a commit among %d replicas", replicas), func(t *testing.T) {
			eachSeed(t, *seeds/2, func(seed uint64) *sim {
				s := newService(t, seed, replicas, Config{Suspending: suspending.Suspending, hasten: 2 + int(seed%3)})
				s.violation = s.suffer(false)
				return s.sim
			})
		})
		t.Run(fmt.Sprintf("a twin beside a bare majority among %d replicas", replicas), func(t *testing.T) {
			eachSeed(t, *seeds/2, func(seed uint64) *sim {
				s := newService(t, seed, replicas, Config{Suspending: suspending.Suspending, hasten: 2 + int(seed%3)})
				s.violation = s.sufferTwins()
				return s.sim
			})
		})
		t.Run(fmt.Sprintf("snapshots among %d replicas", replicas), func(t *testing.T) {
			eachSeed(t, *seeds/2, func(seed uint64) *sim {
				return simulate(seed, replicas, 0, Config{}, hastily, func(s *sim) { s.packEvery = 20 })
			})
		})
	}
	for _, size := range layouts {
		t.Run(fmt.Sprintf("operations on %d founders and %d spares", size[0], size[1]), func(t *testing.T) {
			eachSeed(t, *seeds, func(seed uint64) *sim { return operate(seed, size[0], size[1], nothing, hastily) })
		})
	}
}

// A zoneSim loses whole zones, with the product's own timing.
type zoneSim struct {
	*sim
	zones [][]*machine
	// cut has the machines that nobody reaches.
	cut map[string]bool
}

const (
	suspendedWithin = int(5e9 / TickEvery)
	resumesWithin   = int(3e9 / TickEvery)
)

func newZoneSim(seed uint64, replicas int) *zoneSim {
	z := &zoneSim{sim: newSim(seed, replicas, 0, suspending), zones: make([][]*machine, 3), cut: map[string]bool{}}
	for i, m := range z.machines {
		z.zones[i%3] = append(z.zones[i%3], m)
	}
	z.blocked = func(from, to string, _ Message) bool { return z.cut[from] || z.cut[to] }
	z.serves(200)
	return z
}

// load plays saves and reads, and now and then copies a disk.
func (z *zoneSim) load(steps int) {
	for ; steps > 0 && z.violation == nil; steps-- {
		m := z.machines[z.rand.IntN(len(z.machines))]
		if leader := z.leader(); leader != nil && z.rand.IntN(3) == 0 {
			z.propose(leader)
		}
		if z.read(m); z.rand.IntN(60) == 0 && !m.forgetful {
			m.old, m.oldProgress = m.disk.clone(), m.progress
		}
		z.stepAndCheckQuorums()
	}
}

func (z *zoneSim) lose(zone []*machine) {
	how := z.rand.IntN(5)
	for _, m := range zone {
		switch how {
		case 0:
			z.kill(m)
		case 1:
			z.crash(m)
		case 2:
			z.cut[m.name] = true
		case 3:
			m.frozen = true
		case 4:
			m.slowness = 1 << 30
		}
	}
}

// kill crashes a replica whose connections then close.
func (s *sim) kill(m *machine) {
	s.crash(m)
	s.packets = slices.DeleteFunc(s.packets, func(p *packet) bool { return p.sender == m })
	for _, other := range s.machines {
		s.on(other, func(n *Node) { n.Lost(m.name) })
	}
}

func (z *zoneSim) bringBack(zone []*machine) {
	for _, m := range zone {
		z.cut[m.name], m.frozen, m.slowness = false, false, 0
		if m.node == nil {
			z.reboot(m)
		}
	}
}

// reboot starts a replica again, often on an old or empty disk if only a minority then have one.
func (z *zoneSim) reboot(m *machine) {
	if z.rand.IntN(3) > 0 && z.mayForget(m) {
		z.forget(m, []*disk{{}, m.old, m.old}[z.rand.IntN(3)])
		return
	}
	z.crash(m)
	z.start(m)
}

func (z *zoneSim) others(zone []*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(z.machines), func(m *machine) bool { return slices.Contains(zone, m) })
}

// mustResume expects a new commit, and then all the given replicas to have caught up.
func (z *zoneSim) mustResume(after string, up []*machine) {
	goal := len(z.committed) + 2
	for limit := resumesWithin; len(z.committed) < goal && z.violation == nil; limit-- {
		if z.load(1); limit == 0 {
			z.violate("no service for 3 s after %s:%s", after, z.sim)
		}
	}
	if !z.until(1000, func() bool { return !slices.ContainsFunc(up, func(m *machine) bool { return m.forgetful }) }) {
		z.violate("a replica has not caught up after %s:%s", after, z.sim)
	}
}

// outlast loses a zone for a long time. Restarts of the rest must then need nobody, and the zone must be let back at once.
func (z *zoneSim) outlast(zone []*machine) {
	for _, late := range z.packets { // Silence counts from the last message that arrives.
		late.due = z.now
	}
	z.lose(zone)
	z.load(suspendedWithin)
	for _, m := range zone {
		if !z.membership.Suspends(m.name) {
			z.violate("%s is not suspended after 5 s:%s", m.name, z.sim)
		}
	}
	rest := z.others(zone)
	z.reboot(rest[z.rand.IntN(len(rest))])
	z.mustResume("a restart", rest)
	for _, m := range rest {
		z.crash(m)
	}
	z.bringBack(rest)
	z.mustResume("a power cut", rest)
	z.bringBack(zone)
	if !z.until(resumesWithin/3, func() bool { return len(z.membership.Suspended()) == 0 }) {
		z.violate("%v are not reinstated after 1 s:%s", z.membership.Suspended(), z.sim)
	}
}

// alternate loses a second zone just as the first returns, and so on. The ledger may have to stop, and must lose nothing.
func (z *zoneSim) alternate(lost []*machine) {
	z.loss, z.lateness = 0.1*z.rand.Float64(), 0.3*z.rand.Float64()
	z.lose(lost)
	for range 1 + z.rand.IntN(4) {
		z.load(z.rand.IntN(suspendedWithin + 50))
		for range z.rand.IntN(3) { // The link flaps.
			z.bringBack(lost)
			z.load(z.rand.IntN(8))
			z.lose(lost)
			z.load(z.rand.IntN(30))
		}
		z.bringBack(lost)
		z.load(z.rand.IntN(1 << z.rand.IntN(6)))
		lost = z.zones[z.rand.IntN(3)]
		z.lose(lost)
		z.load(z.rand.IntN(20))
		if rest := z.others(lost); z.rand.IntN(2) == 0 {
			z.reboot(rest[z.rand.IntN(len(rest))])
		}
		if z.rand.IntN(2) == 0 { // The third zone is lost, just as the second returns.
			z.bringBack(lost)
			lost = z.zones[z.rand.IntN(3)]
			z.lose(lost)
		}
	}
	z.load(z.rand.IntN(100))
	z.loss, z.lateness = 0, 0
	z.bringBack(z.machines)
}

func loseZones(seed uint64, replicas int) *sim {
	z := newZoneSim(seed, replicas)
	for range 3 {
		if zone := z.zones[z.rand.IntN(3)]; z.rand.IntN(3) == 0 {
			z.outlast(zone)
		} else {
			z.alternate(zone)
		}
		whole := func() bool { return len(z.membership.Suspended()) == 0 }
		if !z.serves(1000) || !z.until(resumesWithin, whole) {
			z.violate("service did not return with every zone back:%s", z.sim)
		}
		z.load(20)
	}
	return z.sim
}

func TestRandomLossesOfZones(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			eachSeed(t, *seeds, func(seed uint64) *sim { return loseZones(seed, replicas) })
		})
	}
}

// In this seed a founder is forced while it knows its first entry to be committed, and has yet to write it.
func TestAForceReadsNoEntryThatIsNotWritten(t *testing.T) {
	require.NoError(t, operate(2000220, 1, 4, nothing, hastily).violation)
}
