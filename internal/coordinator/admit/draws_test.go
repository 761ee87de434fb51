package admit

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"
)

var draws = flag.Uint64("draws", 0, "play so many herds of each kind, and print what they miss")

const drawnPeak = 4000

// drawn is a small herd whose hosts, provers and spare capacity are drawn from a seed. It fits, except while its trouble lasts.
func drawn(kind string, seed uint64) (s *sim, troubleEnds int) {
	random := rand.New(rand.NewPCG(seed, *otherSeed))
	between := func(least, most time.Duration) time.Duration {
		return (least + time.Duration(random.Int64N(int64(most-least)))).Truncate(tick)
	}
	share := random.Float64() * 0.3
	host := func(i int) []span { return stolen(seed<<8+uint64(i), share*random.Float64(), between(20*ms, 60*ms)) }
	s = &sim{
		seed: seed, seconds: 16, coordinators: 9, distance: 24 * ms, patient: true, coldTrips: 4, spareTries: 2,
		link: (1.2 + 0.4*random.Float64()) * drawnPeak / (1 - share/2), hold: between(0, 250*ms), drag: between(0, 120*ms),
		hosts: host, stalls: host(100), relayStalls: stolen(seed<<8+101, 0.45*random.Float64(), between(20*ms, 90*ms)), abandoned: 0.05 * random.Float64(),
		trouble: trouble{span: span{5 * time.Second, time.Minute}, jitter: between(0, 25*ms), delay: between(0, 20*ms)},
		flows:   []*flow{{tenant: "herd", rate: [][2]float64{{0, 100}, {3, drawnPeak}, {16, drawnPeak}}}},
	}
	switch kind {
	case "a slow leader in the leap":
		s.flows[0].rate = [][2]float64{{0, 100}, {2, 0.45 * drawnPeak}, {4, 0.45 * drawnPeak}, {6, drawnPeak}, {16, drawnPeak}}
		s.dips, s.pauses = []span{{4 * time.Second, 4 * time.Second}}, []span{{6300 * ms, 180 * ms}}
	case "a stall, and a slow leader":
		stall := between(time.Second, 2700*ms)
		s.pauses, s.dips = []span{{7*time.Second - stall, stall}, {7800 * ms, 180 * ms}}, []span{{7 * time.Second, time.Second}}
		s.away = span{7*time.Second - stall, time.Minute}
	case "a dip":
		dip := between(time.Second, 4*time.Second)
		s.dips = []span{{8*time.Second - dip, dip}}
	case "a failover":
		s.pauses, s.away = []span{{7 * time.Second, between(300*ms, 700*ms)}}, span{7 * time.Second, 4 * time.Second}
	case "a lasting overload":
		s.flows[0].rate = [][2]float64{{0, 100}, {3, drawnPeak}, {5, drawnPeak}, {7, (1.1 + 2*random.Float64()) * s.link}}
		s.flows[0].rate = append(s.flows[0].rate, [2]float64{16, s.flows[0].rate[3][1]})
	}
	return s, 8
}

// late counts the verdicts that came over a second after their asks, if those had the mean lag.
func (s *sim) late(f *flow) (count int) {
	for _, delay := range slices.Concat(f.delays[:]...) {
		if delay+flight+s.hold*5/4 > time.Second {
			count++
		}
	}
	return count
}

// This compares designs, and asserts nothing: go test -run Draws -draws 20 -seed N.
func TestDraws(t *testing.T) {
	if *draws == 0 {
		t.Skip("it needs -draws")
	}
	for _, kind := range []string{"a slow leader in the leap", "a stall, and a slow leader", "a dip", "a failover", "a lasting overload"} {
		var mu sync.Mutex
		var all sync.WaitGroup
		var refused, late, after, served float64
		var p99s []time.Duration
		var afters []int
		for seed := range *draws {
			all.Go(func() {
				s, ends := drawn(kind, seed)
				s.run()
				f := s.flows[0]
				mu.Lock()
				defer mu.Unlock()
				n := float64(*draws)
				refused += (1 - f.admittedShare(0, 16)) * 1e6 / n
				late += float64(s.late(f)) / sum(f.asked, 0, 16) * 1e6 / n
				after += (1 - f.admittedShare(ends+1, 16)) * 1e6 / n
				served += sum(f.verdicts, 9, 16) / 7 / s.link / n
				afters = append(afters, int(1000*(1-f.admittedShare(ends+1, 16))))
				p99s = append(p99s, f.p99(11, 16))
				if testing.Verbose() {
					fmt.Println(seed, s.link, s.hold, s.drag, f.admitted[4:16], f.p99(11, 16), f.refused)
				}
			})
		}
		all.Wait()
		slices.Sort(p99s)
		fmt.Printf("%-28s refused %6.0f late %6.0f after %6.0f worst %3d served %.3f p99 %v %v\n", kind, refused, late, after, slices.Max(afters), served, p99s[len(p99s)/2], slices.Max(p99s))
	}
}
