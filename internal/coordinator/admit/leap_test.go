package admit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// stolen has a host take about that share of a machine's time, in stalls of a mean length and of up to six times that.
func stolen(seed uint64, share float64, mean time.Duration) (stalls []span) {
	random := rand.New(rand.NewPCG(seed, *otherSeed))
	draw := func(mean float64) time.Duration { return time.Duration(random.ExpFloat64() * mean).Truncate(tick) }
	for at := time.Duration(0); at < leapSeconds*time.Second && share > 0; {
		stall := span{at + draw(float64(mean)*(1-share)/share), min(draw(float64(mean)), 6*mean)}
		stalls, at = append(stalls, stall), stall.from+stall.length
	}
	return stalls
}

const leapSeconds, leapPeak = 18, 10000

// leap is scenarios' herd at a tenth of its size, on hosts that take that share of every machine. The rest is spare times the peak.
func leap(seed uint64, share, spare float64) *sim {
	host := func(i int) []span { return stolen(seed<<8+uint64(i), share, 40*ms) }
	away := span{10 * time.Second, 4 * time.Second}
	return &sim{
		seed: seed, seconds: leapSeconds, coordinators: 6, distance: 24 * ms, patient: true, coldTrips: 4, spareTries: 2,
		flows: []*flow{
			{tenant: "herd", rate: [][2]float64{{0, 40}, {2, 500}, {5, 500}, {7, 6000}, {leapSeconds, 6000}}},
			{tenant: "others", rate: [][2]float64{{0, 10}, {3, 4000}, {leapSeconds, 4000}}},
		},
		link: spare * leapPeak / (1 - share), cores: spare * leapPeak / 4 / (1 - share),
		hosts: host, stalls: host(100), relayStalls: slices.Concat(host(101), host(102)),
		away: away, pauses: []span{{away.from, 400 * ms}}, trouble: trouble{span: away, delay: 4 * ms},
	}
}

func TestALeapThatFitsIsNotRefused(t *testing.T) {
	for name, c := range map[string]struct {
		share  float64
		change func(*sim)
	}{
		"starved hosts":             {0.25, func(*sim) {}},
		"a new leader in the leap":  {0, func(s *sim) { s.pauses = append(s.pauses, span{6250 * ms, 450 * ms}) }},
		"half of the capacity":      {0, func(s *sim) { s.dips = []span{{6 * time.Second, time.Second}, {14 * time.Second, 1500 * ms}} }},
		"commits of half a second":  {0.1, func(s *sim) { s.relayStalls = stolen(s.seed, 0.3, 90*ms) }},
		"saves slow down with load": {0.1, func(s *sim) { s.drag = 100 * ms }},
	} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, ", ", seed), func(t *testing.T) {
				t.Parallel()
				s := leap(seed, c.share, 1.4)
				c.change(s)
				s.run()
				for _, f := range s.flows {
					assert.GreaterOrEqual(t, f.admittedShare(0, leapSeconds), 0.9999, "%s was refused: %v", f.tenant, f.refused)
					assert.Less(t, f.p99(0, leapSeconds), time.Second)
				}
			})
		}
	}
}

// At the peak a save takes 80 ms longer than on an idle ledger, with no queue anywhere.
func TestALimitDoesNotOutlastItsCauseBehindADelay(t *testing.T) {
	for _, share := range []float64{0, 0.25} {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			t.Parallel()
			s := leap(2, share, 1.26)
			s.away, s.pauses, s.drag, s.dips = span{}, nil, 100*ms, []span{{6 * time.Second, 4 * time.Second}}
			s.run()
			herd := s.flows[0]
			t.Log(herd.admitted[:leapSeconds])
			assert.Less(t, herd.admittedShare(8, 10), 0.7)
			assert.Greater(t, herd.admittedShare(14, leapSeconds), 0.99)
		})
	}
}

// Half of the time no commit is answered, as when a link spreads over several connections and one of them is slow.
func TestAFallIsRefusedInTimeThoughAnswersComeInBursts(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := sim{seed: seed, link: 5600, narrowed: 2800, distance: 24 * ms, patient: true, relayStalls: stolen(seed, 0.5, 100*ms)}
			large, _ := s.beside(steady(0, 10, 4900))
			t.Log(large.longest())
			assert.Less(t, large.longest(), 2*time.Second)
		})
	}
}

// The dip leaves 7,400 saves too many. Most can wait for the capacity to return, and be served within the second.
func TestADipThatPassesDoesNotCostItsWholeBacklog(t *testing.T) {
	t.Parallel()
	s := sim{link: 12600, distance: 24 * ms, patient: true, dips: []span{{3 * time.Second, 2 * time.Second}}, relayStalls: stolen(1, 0.3, 50*ms)}
	large, _ := s.beside(steady(0, 10, 9900))
	t.Log(large.refused, large.longest())
	assert.Less(t, large.refused[LedgerBusy], 4800)
	assert.Less(t, large.longest(), time.Second)
}
