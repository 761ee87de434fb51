package pick

import (
	"math"
	"time"

	"regioncheck/internal/geo/judge"
)

// The picker cannot know a prover's links, so it rates a disc by its tolerance: how poor they may
// be before the disc reaches a given point. Up to 1, that is a prover on straight fibre whose
// access delay and noise take up to accessKm. Each unit beyond adds a detour and more delay, so
// that 2 is a good backbone, and the public internet is from 4 to 14.
const (
	fibreSpeed   = 200   // km/ms
	fibreStretch = 1.025 // the mean of a good route over the great circle
	routeSpread  = 0.026 // how far a disc's radius strays either way between routes, as a share

	accessKm = 25
	detour   = 0.38

	// Below hopeless no real prover is quick enough; at certain, any prover on fibre is.
	hopeless = 0.1
	certain  = 1.1
)

// fibreReach is the radius of a disc for each kilometre of straight fibre.
func fibreReach(speed float64) float32 {
	const km = 1000
	rtt := 2 * km * fibreStretch / fibreSpeed * judge.Slowdown(speed)
	return float32(judge.RadiusKm(time.Duration(rtt*float64(time.Millisecond)), speed, 0) / km)
}

const (
	// leastWorth is that of a disc that is of no help, and onBackbone that of one that holds on most good backbones.
	leastWorth = -40
	onBackbone = 140
)

// worth rates a disc that, over straight fibre of length km, stops slackKm short of a point. It is in points, where
// one is one more confirmation in a hundred on fibre. Slower links count for less, and a hopeless disc still lowers
// max_km_outside. Which piece applies is too random for a processor to predict, so it has no branches.
func worth(slackKm, km float32) float32 {
	const backbone, internet = 2.5, 14
	tolerance := min((slackKm+routeSpread/2*km)/(accessKm+1.5*routeSpread*km), 1+(slackKm-accessKm)/(detour*km+accessKm), internet)
	onFibre := max(leastWorth, 10*(tolerance-hopeless), 100*(tolerance-hopeless))
	return min(onFibre, 100+(onBackbone-100)/(backbone-certain)*(tolerance-certain), onBackbone+6*(tolerance-backbone))
}

// chance is the part of a worth that is confirmations on fibre.
func chance(worth float32) float32 { return min(max(worth, 0), 100) }

// A risk is a worth on a scale where weaknesses add up: it doubles with every halving points less. So a sum of risks is
// worth a little less than the weakest of them, as it should be, since the luck of routes may make another the weakest.
type risk float32

const halving = 8.0

// Both ways go by a float's bits, which are its logarithm to within 0.09.
const (
	bitsOfOne   = 127 << 23
	perDoubling = 1 << 23
)

func riskOf(worth float32) risk {
	return risk(math.Float32frombits(uint32(bitsOfOne - int32(worth*(perDoubling/halving)))))
}

func (r risk) worth() float32 {
	return float32(bitsOfOne-int32(math.Float32bits(float32(r)))) * (halving / perDoubling)
}

// Prices, in points.
const (
	// extraPrice is what a verifier must add to be picked when the set does not need another.
	extraPrice float32 = 2
	// kmPrice makes near verifiers win: 100 km adds about 4 ms to a check.
	kmPrice = 0.002
	// waitPrice is paid besides by the farthest verifier, whom the check waits for, beyond freeKm.
	waitPrice = 0.01
	freeKm    = 200
	// facePrice is earned for each arc that a verifier adds to the surround, and sparePrice for each that it faces a
	// second time.
	facePrice  = 0.05
	sparePrice = 0.05
	// metroPrice is earned for a metro that is new to the set: metros fail whole.
	metroPrice = 0.5
	// preparedPrice is earned, in place of the price of its load, by a verifier that the prover has connected to.
	preparedPrice, tooFullToPrefer = 1, 0.9
	// lossWeight is what a proof is worth without one report, beside its worth with all.
	lossWeight = 0.06
)

// While every verifier's load is under lightLoad, a metro's work goes to its verifiers in a fixed order, since one that is
// already at work answers for less CPU than one that must wake. The last in that order costs rankPrice more than the first.
const lightLoad, rankPrice = 0.25, 1

// loadPrice is what a verifier's load costs it, given its luck and its rank from 0 to 1, and the greatest load that the
// pick has met.
//
// Load is a moment old, and if every pick went to the idlest, that one would be swamped. Times luck, a price only sets a
// verifier's odds among equals, which fall smoothly as it fills. A steeper curve makes picks stampede from one verifier
// to the next.
func loadPrice(busy, busiest, luck, rank float32) float32 {
	strain := min(1, busiest/lightLoad)
	strain *= strain
	return strain*luck*(1+8*busy+22*busy*busy*busy) + (1-strain)*rank*rankPrice
}
