package oracle_test

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/lab/check/oracle"
)

const metre = 0.001

var (
	home      = netip.MustParseAddr("192.0.2.1")
	elsewhere = netip.MustParseAddr("192.0.2.2")
)

var policies = []api.Policy{
	{}, {}, {}, {TwoAnchors: true},
	{Waive: []api.Waiver{api.WaiveAnchor}}, {Waive: []api.Waiver{api.WaiveSurviveLiar}},
	{Waive: []api.Waiver{api.WaiveAnchor, api.WaiveSurviveLiar}},
}

// trial is a case whose truth is known.
type trial struct {
	oracle.Case
	arena  *arena
	prover oracle.Place
	lied   bool // one report is made up
}

// paths are the lengths that a signal may have to travel. The last is faster than physics allows:
// it uses up the margin for the Earth's shape, and puts the prover on the rim of every disc.
var paths = []func(from, to oracle.Place) float64{
	oracle.Place.Km,
	oracle.Place.EllipsoidKm,
	func(from, to oracle.Place) float64 { return from.Km(to) / 1.006 },
}

func (a *arena) drawTrial(rng *rand.Rand) *trial {
	t := &trial{arena: a, prover: a.aim(rng)}
	t.Case = oracle.Case{
		Shape: a.shape, Centre: a.centre,
		Speed:  oneOf(rng, 205, 205, 205, 300, 20.5, uniform(rng, 5, 300)),
		Policy: oneOf(rng, policies...),
	}
	t.Policy.MinVerifiers = oneOf(rng, 0, 0, 0, 4+rng.IntN(5))
	t.placeVerifiers(rng)
	t.measure(rng)

	if rng.IntN(4) == 0 {
		t.Reports = slices.DeleteFunc(t.Reports, func(oracle.Report) bool { return rng.IntN(3) == 0 })
	}
	if len(t.Reports) == 0 {
		return t
	}
	switch r := &t.Reports[rng.IntN(len(t.Reports))]; rng.IntN(50) {
	case 0:
		r.Addr = elsewhere
	case 1, 2:
		t.Expect = []netip.Prefix{netip.PrefixFrom(oneOf(rng, home, elsewhere), oneOf(rng, 24, 32))}
	case 3, 4, 5, 6, 7:
		t.lied = true
		r.RTT = t.roundTrip(r.Position.Km(t.prover.Move(360*rng.Float64(), logUniform(rng, metre, a.spanKm))) * uniform(rng, 0.8, 1))
	}
	return t
}

// aim favours the hard places. It draws a ring before a point of it, so that the smallest hole or
// island gets as many provers as the mainland.
func (a *arena) aim(rng *rand.Rand) oracle.Place {
	ring := oneOf(rng, a.rings...)
	i := 1 + rng.IntN(len(ring)-1)
	share := oneOf(rng, 0, 0.5, rng.Float64()) // a long edge bows most in its middle
	onLine := ring[i-1].Towards(ring[i], share)
	bearing := 360 * rng.Float64()
	if share > 0 {
		bearing = onLine.Bearing(ring[i-1].Towards(ring[i], share+1e-4)) + oneOf(rng, -90.0, 90)
	}
	switch rng.IntN(8) {
	case 0, 1:
		return onLine.Move(bearing, metre)
	case 2:
		return onLine.Move(bearing, logUniform(rng, metre/100, 1))
	case 3, 4:
		return onLine.Move(bearing, logUniform(rng, 0.1, a.spanKm))
	case 5:
		return onLine.Move(bearing, logUniform(rng, a.spanKm/10, 20000))
	}
	return a.centre.Move(bearing, a.spanKm*rng.Float64())
}

// placeVerifiers puts some around the centre, and some around the prover to make the area small.
func (t *trial) placeVerifiers(rng *rand.Rand) {
	a := t.arena
	errorKm := oneOf(rng, 0, 0, 1, logUniform(rng, metre, 20))
	add := func(metro string, at oracle.Place) {
		t.Reports = append(t.Reports, oracle.Report{Metro: metro, Position: at, ErrorKm: errorKm, Addr: home})
	}
	if rng.IntN(5) == 0 {
		for range oneOf(rng, 4, 6, 8, 8, 8, 8, 30) {
			v := a.fleet[int(logUniform(rng, 1, float64(len(a.fleet))))-1]
			add(v.Metro, oracle.Place(v.Position))
		}
		return
	}
	metros := oneOf(rng, 3, 100, 100, 100)
	surround := func(at oracle.Place, count int, nearestKm, farthestKm float64) {
		first := 360 * rng.Float64()
		for i := range count {
			bearing := first + 360*(float64(i)+0.6*rng.Float64())/float64(count)
			add(strconv.Itoa(rng.IntN(metros)), at.Move(bearing, logUniform(rng, nearestKm, farthestKm)))
		}
	}
	surround(a.centre, 3+rng.IntN(2), a.spanKm/4, oneOf(rng, 2*a.spanKm, 2*a.spanKm, 20000))
	closeKm := logUniform(rng, 10*metre, a.spanKm)
	surround(t.prover, rng.IntN(5), closeKm/3, closeKm)
}

// measure gives each report the least round trip that its path allows, and perhaps a delay.
func (t *trial) measure(rng *rand.Rand) {
	path := oneOf(rng, paths...)
	misplaced, delayed := rng.IntN(3) == 0, oneOf(rng, 0, 0, 0.3, 1)
	longestKm := logUniform(rng, metre, 30000)
	// A cheater can wait until each answer looks as if it came from a decoy, or as near as it can.
	decoy := oneOf(rng, t.prover, t.prover, t.prover, t.prover, t.Centre, t.prover.Move(t.prover.Bearing(t.Centre), longestKm))
	for i := range t.Reports {
		r := &t.Reports[i]
		actual := r.Position
		if misplaced {
			actual = actual.Move(oneOf(rng, actual.Bearing(t.prover), 360*rng.Float64()), r.ErrorKm)
		}
		km := path(actual, t.prover)
		if decoy != t.prover {
			km = max(km, path(actual, decoy))
		}
		if rng.Float64() < delayed {
			km += longestKm * rng.Float64()
		}
		r.RTT = t.roundTrip(km)
	}
}

func (t *trial) roundTrip(km float64) time.Duration {
	return time.Duration(math.Floor(2*km/t.Speed*float64(time.Millisecond))) + 1
}

func (t *trial) judge() judge.Result {
	in := judge.Input{Region: t.arena.region, Speed: t.Speed, Policy: t.Policy, Expect: t.Expect}
	for _, r := range t.Reports {
		in.Valid = append(in.Valid, judge.Measurement{
			Metro: r.Metro, Position: geo.Point(r.Position), ErrorKm: r.ErrorKm, RTT: r.RTT, Addr: r.Addr,
		})
	}
	return judge.Judge(in)
}

func oneOf[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }
