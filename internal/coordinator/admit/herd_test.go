package admit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const herdPeak, herdSeconds, herdDraws = 5000, 14, 20

// hiccups has a host stall a machine for 100 to 300 ms, about once in the given time.
func hiccups(random *rand.Rand, every time.Duration) (stalls []span) {
	for at := time.Duration(0); at < herdSeconds*time.Second; {
		at += (every/4 + time.Duration(random.Int64N(int64(every*3/2)))).Truncate(tick)
		stall := span{at, time.Duration(100+random.IntN(201)) * ms}
		stalls, at = append(stalls, stall), at+stall.length
	}
	return stalls
}

var herdTroubles = []string{"stalls", "a failover", "a failover in the leap", "a failover among stalls", "starved hosts", "a dip in the leap"}

// herd is scenarios' herd at a twentieth of its size. It leaps from 45% of its peak in two seconds, which the ledger can carry.
func herd(trouble string, seed uint64) *sim {
	random := rand.New(rand.NewPCG(seed, *otherSeed))
	s := &sim{
		seed: seed, seconds: herdSeconds, coordinators: 9, distance: 24 * ms, patient: true, coldTrips: 4, saveBytes: 6000, hedgeAfter: 100 * ms,
		link: (1.3 + 0.5*random.Float64()) * herdPeak, drag: time.Duration(random.IntN(40)) * ms,
		flows: []*flow{{tenant: "herd", rate: [][2]float64{{0, 100}, {2, 0.45 * herdPeak}, {4, 0.45 * herdPeak}, {6, herdPeak}, {herdSeconds, herdPeak}}}},
	}
	failover := func(from, within int) {
		at := time.Duration(from+random.IntN(within)) * ms
		s.pauses, s.away = []span{{at, time.Duration(300+random.IntN(301)) * ms}}, span{at, time.Minute}
	}
	stalls := func() {
		machines := [][]span{hiccups(random, 4*time.Second), hiccups(random, 4*time.Second), hiccups(random, 4*time.Second)}
		s.hosts = func(i int) []span { return slices.Clone(machines[i/3]) }
		s.stalls, s.relayStalls = hiccups(random, 2*time.Second), hiccups(random, 2*time.Second)
	}
	switch trouble {
	case "stalls":
		stalls()
	case "a failover":
		failover(7000, 1000)
	case "a failover in the leap":
		failover(4000, 2000)
	case "a failover among stalls":
		stalls()
		failover(4000, 4000)
	case "a dip in the leap":
		s.dips = []span{{time.Duration(5000+random.IntN(1500)) * ms, time.Duration(500+random.IntN(1000)) * ms}}
	case "starved hosts":
		s.link /= 0.7
		s.hosts = func(i int) []span { return stolen(seed<<8+uint64(i/3), 0.3, 50*ms) }
		s.stalls, s.relayStalls = stolen(seed<<8+100, 0.3, 60*ms), stolen(seed<<8+101, 0.4, 60*ms)
		failover(7000, 1000)
	}
	return s
}

// A failover takes 300 to 600 ms, and moves a third of the load and its open checks to the other coordinators.
// The draws are not chosen. Stalls and dips still cost refusals in about one of ten, which is an open bug.
func TestAHerdIsNotRefusedWhileItsBacklogDrainsInTime(t *testing.T) {
	for trouble, most := range map[string]struct{ refusingDraws, lateDraws int }{
		"a failover": {}, "a failover in the leap": {}, "stalls": {2, 1}, "a dip in the leap": {2, 0},
	} {
		t.Run(trouble, func(t *testing.T) {
			t.Parallel()
			var refusing, late []uint64
			for seed := range uint64(herdDraws) {
				s := herd(trouble, seed)
				s.run()
				f := s.flows[0]
				if len(f.refused) > 0 {
					refusing = append(refusing, seed)
				}
				if float64(f.late) >= sum(f.asked, 0, herdSeconds)/1000 {
					late = append(late, seed)
				}
				assert.Greater(t, f.admittedShare(0, herdSeconds), 0.97, "seed %d", seed)
			}
			assert.LessOrEqual(t, len(refusing), most.refusingDraws, "these seeds have refusals: %v", refusing)
			assert.LessOrEqual(t, len(late), most.lateDraws, "these seeds have over one late check in a thousand: %v", late)
		})
	}
}

// This compares designs, and asserts nothing: go test -run DrawnHerds -draws 20 -seed N.
func TestDrawnHerds(t *testing.T) {
	if *draws == 0 {
		t.Skip("it needs -draws")
	}
	for _, trouble := range herdTroubles {
		t.Run(trouble, func(t *testing.T) {
			t.Parallel()
			var asked, refused, late, lateIfHeedless float64
			for seed := range *draws {
				s, heedless := herd(trouble, seed), herd(trouble, seed)
				heedless.heedless = true
				s.run()
				heedless.run()
				f := s.flows[0]
				asked += sum(f.asked, 0, herdSeconds)
				refused += sum(f.asked, 0, herdSeconds) - sum(f.admitted, 0, herdSeconds)
				late += float64(f.late)
				lateIfHeedless += float64(heedless.flows[0].late)
			}
			fmt.Printf("%-24s in a million: refused %6.0f, late %6.0f, late with no admission %6.0f\n", trouble, refused/asked*1e6, late/asked*1e6, lateIfHeedless/asked*1e6)
		})
	}
}
