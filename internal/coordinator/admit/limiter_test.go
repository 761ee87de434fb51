package admit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// surge is the shape of scenarios/thin-ledger.json, ten seconds sooner.
func surge(usual, peak float64) [][2]float64 {
	return [][2]float64{{0, usual}, {5, usual}, {7, peak}, {14, peak}, {16, usual}, {20, usual}}
}

func (s *sim) beside(rate [][2]float64) (large, small *flow) {
	s.seconds = int(rate[len(rate)-1][0])
	large, small = &flow{tenant: "northline", rate: rate}, &flow{tenant: "eastline", rate: steady(0, float64(s.seconds), 100)}
	s.flows = []*flow{large, small}
	s.run()
	return large, small
}

func TestARushCostsOnlyRefusals(t *testing.T) {
	stall := []span{{time.Second, 4 * time.Second}}
	for name, s := range map[string]sim{
		"a thin link":          {link: 4700, pauses: stall},
		"nine coordinators":    {link: 14000, pauses: stall, coordinators: 9},
		"a far ledger":         {link: 4700, pauses: stall, distance: 80 * ms},
		"abandoned challenges": {link: 4700, abandoned: 0.3},
		"jitter":               {link: 4700, trouble: trouble{span: span{0, time.Minute}, jitter: 20 * ms}},
		"one core":             {cores: 3000, coordinators: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			capacity := s.link + s.cores
			large, small := s.beside(surge(0.6*capacity, 3*capacity))
			t.Logf("worst second %.2f of the capacity, p99 %v", large.worstSecond(9, 14)/capacity, large.p99(6, 14))
			assert.Greater(t, large.worstSecond(9, 14), 0.85*capacity)
			assert.Less(t, large.p99(6, 14), 300*ms)
			assert.Less(t, large.p99(9, 14), 150*ms+s.distance+3*s.jitter)
			assert.Greater(t, small.admittedShare(7, 20), 0.99)
			assert.InDelta(t, 1-s.abandoned, sum(large.good, 0, 20)/sum(large.admitted, 0, 20), s.abandoned/20, "a check that got a challenge finishes")
			assert.Equal(t, 1.0, large.admittedShare(17, 20))
			assert.Zero(t, s.elections)
		})
	}
}

func TestDelayIsNotLoad(t *testing.T) {
	for name, wrong := range map[string]trouble{
		"a longer route":           {delay: 60 * ms},
		"a much longer one":        {delay: 110 * ms},
		"one coordinator's route":  {detour: 200 * ms},
		"TCP must open its window": {delay: 60 * ms, window: 0.05, opening: 400 * ms},
		"jitter":                   {delay: 10 * ms, jitter: 80 * ms},
		"loss":                     {delay: 10 * ms, loss: 0.01},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed, rate := range []float64{18000, 4000, 500} {
				wrong.span = span{4 * time.Second, 6 * time.Second}
				s := sim{seed: uint64(seed), link: 2*rate + 3000, trouble: wrong, patient: wrong.window > 0}
				large, _ := s.beside(steady(0, 12, rate))
				t.Logf("%.0f a second: served %.4f, p99 %v", rate, large.goodShare(0, 12), large.p99(6, 10))
				assert.GreaterOrEqual(t, large.goodShare(0, 12), 0.999)
				assert.Zero(t, s.elections)
			}
		})
	}
}

func TestALoadReturnsAsSoonAsItsConnectionsCarryIt(t *testing.T) {
	s := sim{link: 20000, trouble: trouble{span: span{4 * time.Second, time.Minute}, delay: 60 * ms, window: 0.15, opening: 2 * time.Second}, patient: true}
	large, _ := s.beside(steady(0, 14, 9000))
	t.Log(large.admitted[4:14], large.verdicts[4:14])
	assert.Greater(t, large.goodShare(9, 14), 0.99)
}

func TestALinkThatNarrowsIsFollowed(t *testing.T) {
	s := sim{link: 12000, narrowed: 4000, patient: true}
	large, _ := s.beside(steady(0, 26, 9000))
	t.Log(large.verdicts[4:26], large.p99(4, 18), large.p99(18, 26))
	assert.Greater(t, large.worstSecond(12, 26), 0.85*s.narrowed)
	assert.Less(t, large.p99(18, 26), 300*ms)
}

// The model's link drops nothing, so its leader cannot tell that it is full.
func TestAFallThatLosesNoPacketsIsRefusedInTime(t *testing.T) {
	for name, c := range map[string]struct {
		s       sim
		load    float64
		longest time.Duration
	}{
		"to a third": {sim{link: 12000, narrowed: 4000}, 11400, 2 * time.Second},
		"to a tenth": {sim{link: 6000, narrowed: 600}, 3000, 4 * time.Second},
	} {
		s := c.s
		s.patient = true
		large, small := s.beside(steady(0, 20, c.load))
		assert.Less(t, large.longest(), c.longest, name)
		assert.Greater(t, (sum(large.verdicts, 4, 20)+sum(small.verdicts, 4, 20))/16, 0.95*s.narrowed, name)
		assert.Less(t, large.p99(12, 20), 300*ms, name)
	}
}

func TestLoadThatMovesToOtherCoordinatorsIsNoRush(t *testing.T) {
	s := sim{
		link: 20000, coordinators: 4, distance: 45 * ms, coldTrips: 6, patient: true,
		takeover: span{4200 * ms, 4 * time.Second}, pauses: []span{{4 * time.Second, 500 * ms}, {8300 * ms, 200 * ms}},
	}
	large, _ := s.beside(steady(0, 12, 9000))
	assert.Equal(t, 1.0, large.goodShare(0, 12))
}

func TestALoadJustOverTheCapacityDoesNotQueueAgainAndAgain(t *testing.T) {
	for _, load := range []float64{1.03, 1.1} {
		s := sim{link: 4700}
		large, _ := s.beside([][2]float64{{0, 4000}, {4, 4000}, {5, load*s.link - 100}, {36, load*s.link - 100}})
		t.Log(load, large.p99(5, 24), large.p99(24, 36))
		assert.Less(t, large.p99(24, 36), 300*ms, load)
	}
}

func TestAStarvedHostIsNotFull(t *testing.T) {
	five, random := models(5, 100000), rand.New(rand.NewPCG(1, 1))
	five[0].starved = true
	s := sim{seconds: 10, cores: 5000, fleet: five, flows: []*flow{{tenant: "northline", rate: steady(0, 10, 6000), verifiers: five}}}
	for at := time.Second; at < 10*time.Second; at += time.Duration(20+random.IntN(150)) * ms {
		s.coreStalls = append(s.coreStalls, span{at, time.Duration(random.IntN(80)) * ms})
		at += s.coreStalls[len(s.coreStalls)-1].length
	}
	s.run()
	assert.Equal(t, 1.0, s.flows[0].goodShare(0, 10))
}

// starved has a host take about 30% of a machine's time, in stalls of up to 250 ms. It returns the share that is left.
func starved(seed uint64, seconds int) (stalls []span, left float64) {
	random, end := rand.New(rand.NewPCG(seed, *otherSeed)), time.Duration(seconds)*time.Second
	left = 1
	for at := time.Duration(0); at < end; at += time.Duration(random.ExpFloat64()*120) * ms {
		stall := span{at, min(time.Duration(random.ExpFloat64()*50)*ms, 250*ms)}
		stalls, at, left = append(stalls, stall), at+stall.length, left-stall.length.Seconds()/end.Seconds()
	}
	return stalls, left
}

func TestALedgerOnAStarvedHostServesAllThatItCan(t *testing.T) {
	const peak = 10000
	for seed := range uint64(5) {
		for _, fits := range []float64{1.1, 0.6} {
			t.Run(fmt.Sprint(seed, "-", fits), func(t *testing.T) {
				t.Parallel()
				stalls, left := starved(seed, 16)
				s := sim{seed: seed, link: fits * peak / left, stalls: stalls, distance: 24 * ms, coordinators: 6, patient: true}
				large, small := s.beside([][2]float64{{0, 0}, {1, 0.45 * peak}, {4, 0.45 * peak}, {6, peak - 100}, {16, peak - 100}})
				could := 0.0
				for at := 7 * time.Second; at < 16*time.Second; at += ms {
					if !slices.ContainsFunc(stalls, func(p span) bool { return p.has(at) }) {
						could += s.link * ms.Seconds()
					}
				}
				served := (sum(large.verdicts, 7, 16) + sum(small.verdicts, 7, 16)) / could
				t.Logf("served %.2f of the capacity, p99 %v, longest wait %v", served, large.p99(0, 16), large.longest())
				if assert.Less(t, large.longest(), 2500*ms); fits > 1 {
					assert.Equal(t, 1.0, large.admittedShare(0, 16))
				} else {
					assert.Greater(t, served, 0.9)
				}
			})
		}
	}
}

func TestARouteThatGrowsDuringARushCostsLittle(t *testing.T) {
	s := sim{link: 4700, trouble: trouble{span: span{9 * time.Second, time.Minute}, delay: 60 * ms}}
	large, _ := s.beside(surge(0.6*s.link, 3*s.link))
	t.Log(large.verdicts[7:20], large.p99(11, 14))
	assert.Greater(t, sum(large.verdicts, 11, 14)/3, 0.9*s.link)
	assert.Greater(t, large.worstSecond(11, 14), 0.85*s.link)
	assert.Equal(t, 1.0, large.goodShare(17, 20))
}

func TestSavesOnTheirWayAfterAQuietTimeAreNoQueue(t *testing.T) {
	s := sim{link: 30000, distance: 45 * ms}
	large, _ := s.beside([][2]float64{{0, 50}, {1.5, 50}, {1.501, 9000}, {4, 9000}})
	assert.Equal(t, 1.0, large.goodShare(1, 4))
}

func TestChecksThatTakeLongDoNotMakeTheRateSwing(t *testing.T) {
	for _, s := range []sim{{link: 4700, hold: 400 * ms}, {cores: 3000, coordinators: 1, hold: 400 * ms}} {
		capacity := s.link + s.cores
		large, _ := s.beside(surge(0.6*capacity, 3*capacity))
		t.Logf("worst second %.2f of the capacity, p99 %v", large.worstSecond(10, 15)/capacity, large.p99(10, 14))
		assert.Greater(t, large.worstSecond(10, 15), 0.85*capacity)
		assert.Less(t, large.p99(10, 14), 200*ms)
	}
}

func TestHiccupsDoNotKeepABudgetAfterTheRush(t *testing.T) {
	s := sim{link: 4700}
	for at := 14 * time.Second; at < 20*time.Second; at += 230 * ms {
		s.pauses = append(s.pauses, span{at, 35 * ms})
	}
	large, _ := s.beside(surge(0.7*s.link, 3*s.link))
	assert.Equal(t, 1.0, large.goodShare(17, 20))
}

func TestWithoutWindowsABacklogCausesElections(t *testing.T) {
	s := sim{link: 4700, pauses: []span{{time.Second, 700 * ms}}, noWindow: true}
	s.beside(steady(0, 4, 2900))
	assert.Positive(t, s.elections)
}

func TestAPauseIsAbsorbed(t *testing.T) {
	var hiccups []span
	for at := time.Second; at < 8*time.Second; at += 1030 * ms {
		hiccups = append(hiccups, span{at, 80 * ms})
	}
	for name, s := range map[string]sim{
		"a change of leader":           {link: 4700, pauses: []span{{2 * time.Second, 700 * ms}}},
		"a far one":                    {link: 9000, pauses: []span{{2 * time.Second, 600 * ms}}, distance: 80 * ms},
		"slow checks":                  {link: 4700, pauses: []span{{3 * time.Second, 700 * ms}}, hold: 900 * ms},
		"cold connections":             {link: 4200, pauses: []span{{2 * time.Second, 700 * ms}}, distance: 45 * ms, coldTrips: 10},
		"a short pause, and cold ones": {link: 4200, pauses: []span{{2 * time.Second, 360 * ms}}, distance: 45 * ms, coldTrips: 10},
		"a ledger's hiccups":           {link: 4700, pauses: hiccups},
		"the cores' hiccups":           {cores: 1600, coreStalls: hiccups},
	} {
		large, _ := s.beside(steady(0, 8, 2900))
		assert.Equal(t, 1.0, large.goodShare(0, 8), name)
		assert.Zero(t, s.elections, name)
	}
}

// A check is missed after a second, so to refuse any for a shorter backlog would only add misses.
func TestTheBacklogOfAFailoverMayDrainSlowly(t *testing.T) {
	for _, spare := range []float64{1.09, 1.3} {
		s := sim{link: spare * 20000, coordinators: 6, distance: 24 * ms, coldTrips: 4, patient: true, pauses: []span{{3 * time.Second, 600 * ms}}}
		large, _ := s.beside([][2]float64{{0, 0}, {2, 19900}, {10, 19900}})
		assert.Equal(t, 1.0, large.goodShare(0, 10), spare)
		assert.Less(t, large.longest(), time.Second, spare)
	}
}

func TestALongPauseRefusesAsksOnlyWhileItLasts(t *testing.T) {
	s := sim{link: 9000, pauses: []span{{time.Second, 3 * time.Second}}}
	large, small := s.beside(steady(0, 7, 2900))
	assert.Zero(t, large.goodShare(2, 4)+small.goodShare(2, 4))
	assert.Equal(t, 1.0, large.goodShare(5, 7))
}

func TestTheBacklogOfAPauseDoesNotStand(t *testing.T) {
	for _, load := range []float64{0.95, 1.01, 2} {
		s := sim{link: 4700, pauses: []span{{2 * time.Second, 700 * ms}}}
		large, _ := s.beside(steady(0, 10, load*s.link-100))
		assert.Less(t, large.p99(7, 10), 300*ms, load)
	}
}

func TestTwoFloodsShareAlike(t *testing.T) {
	s := sim{seconds: 6, link: 5000, flows: []*flow{{tenant: "a", rate: steady(0, 6, 4000)}, {tenant: "b", rate: steady(0, 6, 12000)}}}
	s.run()
	assert.InEpsilon(t, sum(s.flows[0].good, 2, 6), sum(s.flows[1].good, 2, 6), 0.1)
}

func TestARushThatFollowsAStallGetsTheWholeCapacityAtOnce(t *testing.T) {
	s := sim{link: 15000, coordinators: 4, pauses: []span{{3 * time.Second, 2 * time.Second}}}
	large, _ := s.beside([][2]float64{{0, 6000}, {5, 6000}, {6, 30000}, {10, 30000}})
	t.Log(large.verdicts[5:10], large.p99(6, 10))
	assert.Greater(t, large.worstSecond(6, 10), 0.85*s.link)
	assert.Less(t, large.p99(6, 10), 300*ms)
}

func TestJitterDoesNotKeepTheBudgetOfAPause(t *testing.T) {
	t.Parallel()
	for _, every := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second} {
		for _, hold := range []time.Duration{0, 800 * ms, 1600 * ms} {
			for first := time.Duration(0); first < every; first += every / 4 {
				s := sim{link: 5000, coordinators: 1, hold: hold, patient: true, pauses: []span{{8 * time.Second, time.Second}}}
				for at := first; at < 30*time.Second; at += every {
					s.spikes = append(s.spikes, span{at, 300 * ms})
				}
				large, _ := s.beside(steady(0, 30, 900))
				assert.Equal(t, 1.0, large.admittedShare(15, 30), "a spike every %v from %v, and checks of %v", every, first, hold)
			}
		}
	}
}

func TestLongSpikesDoNotKeepTheBudgetOfAPause(t *testing.T) {
	s := sim{link: 5000, coordinators: 1, hold: 1600 * ms, patient: true, pauses: []span{{8 * time.Second, time.Second}}}
	for at := time.Second; at < 30*time.Second; at += 2 * time.Second {
		s.spikes = append(s.spikes, span{at, 1800 * ms})
	}
	large, _ := s.beside(steady(0, 30, 900))
	assert.Equal(t, 1.0, large.admittedShare(20, 30))
}

// This is scenarios' herd at a fifth of its size. The lead moves, and the cores stall, while the load is still rising.
func TestAHerdThatFitsIsNotRefused(t *testing.T) {
	t.Parallel()
	for _, others := range []float64{0, 8000} {
		for at := 2100 * ms; at < 4*time.Second; at += 600 * ms {
			herd := &flow{tenant: "herd", rate: [][2]float64{{0, 1000}, {2, 1000}, {4, 12000}, {5, 12000}}}
			s := sim{
				seconds: 5, link: 30000, cores: 10000, distance: 24 * ms, flows: []*flow{herd, {tenant: "others", rate: steady(0, 5, others)}},
				pauses: []span{{at, 300 * ms}}, coreStalls: []span{{6*time.Second - at, 80 * ms}},
			}
			s.run()
			assert.Equal(t, 1.0, herd.goodShare(0, 5), "beside %.0f a second, with a new leader at %v", others, at)
		}
	}
}

func TestCoordinatorsHoldARushByThemselvesUntilAnUpgradeIsFinished(t *testing.T) {
	s := sim{link: 4700, ungranted: true}
	large, small := s.beside(surge(0.6*s.link, 3*s.link))
	assert.Greater(t, large.worstSecond(9, 14), 0.85*s.link)
	assert.Less(t, large.p99(6, 14), 300*ms)
	assert.Greater(t, small.admittedShare(7, 20), 0.99)
	assert.Equal(t, 1.0, large.admittedShare(17, 20))
}
