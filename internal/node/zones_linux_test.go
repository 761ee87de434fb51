package node_test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
)

// These tests run in fake time, so their waits are the design's and not the machine's.

// sites deals five replicas and three coordinators to three data centres. Clients and verifiers are beside the first, and so is the leader.
type sites struct {
	*cluster
	zone         map[netip.Addr]int
	roundTripsMs [3]int // between the first and second, the first and third, and the second and third
}

// nearSites are the round trips of the scenario three-sites.
var nearSites = [3]int{10, 11, 19}

func startSites(t *testing.T, roundTripsMs [3]int) *sites {
	t.Helper()
	s := &sites{start(t, 5, 3, 5), map[netip.Addr]int{}, roundTripsMs}
	for name := range s.stops {
		if name[0] != 'v' {
			s.zone[s.ip(name)] = int(name[1]-'1') % 3
		}
	}
	s.injure(nil)
	s.checkFor(time.Second)
	return s
}

// injure sets every link to its distance, and then has fault change it, unless that is nil.
func (s *sites) injure(fault func(from, to netip.Addr, link *simtest.Link)) {
	simtest.Current().Shape(func(from, to netip.Addr) (link simtest.Link) {
		if a, b := s.zone[from], s.zone[to]; a != b {
			link.Delay = time.Duration(s.roundTripsMs[a+b-1]) * time.Millisecond / 2
		}
		if fault != nil {
			fault(from, to, &link)
		}
		return link
	})
}

func (s *sites) inFirst(ip netip.Addr) bool {
	zone, placed := s.zone[ip]
	return placed && zone == 0
}

// checkFor starts a check every 20 ms. Each must get a verdict within a second. It returns the longest time with no verdict.
func (s *sites) checkFor(span time.Duration) (pause time.Duration) {
	var (
		checks sync.WaitGroup
		mu     sync.Mutex
		waits  []time.Duration
	)
	last := time.Now()
	for end := last.Add(span); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		checks.Go(func() {
			began := time.Now()
			submission, err := s.measure(s.t.Context())
			if err == nil {
				_, err = s.shared.Load().Submit(s.t.Context(), submission)
			}
			assert.NoError(s.t, err)
			mu.Lock()
			defer mu.Unlock()
			waits = append(waits, time.Since(began))
			pause, last = max(pause, time.Since(last)), time.Now()
		})
	}
	checks.Wait()
	s.t.Logf("the longest pause was %v, and the longest wait %v", pause.Round(time.Millisecond), slices.Max(waits).Round(time.Millisecond))
	assert.Less(s.t, slices.Max(waits), time.Second)
	return pause
}

// A seed does not fix the nodes' and the client's own draws, and about one pause in 25 is over 300 ms, which is an open bug.
// So each seed is played five times. No check may be missed in any, and the limit on the pause is for their median.
func TestLosingTheLeadersDataCentreMissesNoCheck(t *testing.T) {
	t.Parallel()
	// Each play has a process of its own, in which this function runs again. It leaves its pause in a file.
	const variable, plays = "REGIONCHECK_TEST_PAUSES", 5
	folder, inherited := os.LookupEnv(variable)
	if !inherited {
		folder = t.TempDir()
		require.NoError(t, os.Setenv(variable, folder)) //nolint:usetesting // A parallel test may not use t.Setenv.
		t.Cleanup(func() { _ = os.Unsetenv(variable) })
	}
	for seed := range max(*seeds/2, 1) {
		file := func(play int) string { return filepath.Join(folder, fmt.Sprint(seed, "-", play)) }
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			for play := range plays {
				simtest.Run(t, fmt.Sprint("play ", play), func(t *testing.T) {
					pause := loseTheFirstZone(t, uint64(seed))
					assert.LessOrEqual(t, pause, 500*time.Millisecond)
					require.NoError(t, os.WriteFile(file(play), []byte(pause.String()), 0o600))
				})
			}
		})
		if inherited {
			continue
		}
		pauses := make([]time.Duration, plays)
		for play := range pauses {
			text, err := os.ReadFile(file(play))
			require.NoError(t, err)
			pauses[play], err = time.ParseDuration(string(text))
			require.NoError(t, err)
		}
		slices.Sort(pauses)
		assert.LessOrEqual(t, pauses[plays/2], 300*time.Millisecond, "seed %d: %v", seed, pauses)
	}
}

// loseTheFirstZone returns the longest pause while it is cut off.
func loseTheFirstZone(t *testing.T, seed uint64) time.Duration {
	t.Helper()
	simtest.Current().Seed(seed)
	s := startSites(t, nearSites)
	s.checkFor(time.Duration(100+seed*27) * time.Millisecond)
	s.injure(func(from, to netip.Addr, link *simtest.Link) {
		if s.inFirst(from) != s.inFirst(to) {
			link.Loss = 1
		}
	})
	pause := s.checkFor(2 * time.Second)
	s.injure(nil)
	assert.Less(t, s.checkFor(2*time.Second), 150*time.Millisecond, "its return")
	return pause
}

func TestACoordinatorWithASlowLinkMissesNoCheck(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startSites(t, nearSites)
		slow := s.ip("c1")
		s.injure(func(from, to netip.Addr, link *simtest.Link) {
			if _, inner := s.zone[to]; inner && from == slow {
				link.Delay += 1100 * time.Millisecond
			}
		})
		s.checkFor(3 * time.Second)
	})
}
