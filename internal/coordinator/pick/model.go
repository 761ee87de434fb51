package pick

import (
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
	noiseKm  = 6 // how far two discs from one metro stray apart
	detour   = 0.38

	// Below hopeless no real prover is quick enough; at certain, any prover on fibre is.
	hopeless = 0.1
	certain  = 1.1
)

// fibreReach is the radius of a disc for each kilometre of straight fibre.
func fibreReach(speed float64) float64 {
	const km = 1000
	rtt := 2 * km * fibreStretch / fibreSpeed * judge.Slowdown(speed)
	return judge.RadiusKm(time.Duration(rtt*float64(time.Millisecond)), speed, 0) / km
}

// Which piece of the next two functions applies is too random for a processor to predict, so
// they are written with min and max, which do not branch.

// tolerance rates a disc that, over straight fibre of length km, stops slackKm short of a point.
func tolerance(slackKm, km float64) float64 {
	return min(slackKm*(1.0/accessKm), 1+(slackKm-accessKm)/(detour*km+accessKm))
}

// worth turns a tolerance into points, where one point is one more confirmation in a hundred on
// fibre. Slower links count for less, and a hopeless disc still lowers max_km_outside.
func worth(tolerance float64) float64 {
	const backbone, internet = 2.5, 14
	const atBackbone = 100 + 10*(backbone-certain)
	onFibre := max(10*(tolerance-hopeless), 100*(tolerance-hopeless))
	return min(onFibre, 100+10*(tolerance-certain), atBackbone+6*(min(tolerance, internet)-backbone))
}

// Prices, in the same points.
const (
	// seatPrice is what a verifier must add to be picked when the set does not need another.
	seatPrice = 2
	// kmPrice makes near verifiers win: 100 km adds about 4 ms to a check.
	kmPrice = 0.004
	// waitPrice is paid besides by the farthest verifier, whom the check waits for, beyond freeKm.
	waitPrice = 0.01
	freeKm    = 300
	// facePrice is paid for each direction that a verifier adds to the surround, and sparePrice
	// for each that it covers a second time.
	facePrice  = 0.05
	sparePrice = 0.08
	// metroPrice is paid for a metro that is new to the set: metros fail whole.
	metroPrice = 2
)

// busyPrice is the most that a verifier's load can cost it. It is above zero for an idle one, so
// that equals take turns. A steeper curve makes picks stampede from one verifier to the next.
func busyPrice(busy float64) float64 { return 2 + 10*busy + 15*busy*busy*busy }
