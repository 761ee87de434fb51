package node_test

import (
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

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

func TestLosingTheLeadersDataCentreMissesNoCheck(t *testing.T) {
	t.Parallel()
	for seed := range max(*seeds/2, 1) {
		simtest.Run(t, fmt.Sprint("seed ", seed), func(t *testing.T) {
			simtest.Current().Seed(uint64(seed))
			s := startSites(t, nearSites)
			s.checkFor(time.Duration(100+seed*27) * time.Millisecond)
			s.injure(func(from, to netip.Addr, link *simtest.Link) {
				if s.inFirst(from) != s.inFirst(to) {
					link.Loss = 1
				}
			})
			assert.LessOrEqual(t, s.checkFor(2*time.Second), 300*time.Millisecond)
			s.injure(nil)
			assert.Less(t, s.checkFor(2*time.Second), 150*time.Millisecond, "its return")
		})
	}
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
