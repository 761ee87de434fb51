package link

import (
	"math"
	"math/rand/v2"
	"time"

	"regioncheck/internal/geo"
	"regioncheck/lab/world"
)

// Path is one prover's links to all verifiers.
type Path struct {
	Map      world.Map
	Position geo.Point
	// Seed fixes the prover's access delay, and its stretch to each metro.
	Seed uint64
	// Slow multiplies every delay. Zero means 1.
	Slow float64
	// Browser makes each answer take as long as real Chromium's.
	Browser bool
}

// A browser's answer takes browserLeastMs more than a native one, and a further time that is exponential with the mean
// browserMeanMs. They are fitted to what `regionlab browser` shows of Chromium.
const browserLeastMs, browserMeanMs = 0.15, 0.12

// RoundTrip is the delay to a verifier and back, without jitter.
func (p *Path) RoundTrip(v *Verifier) time.Duration {
	return p.roundTrip(v.Position, hashName(v.Metro))
}

// RoundTripTo is the same for a machine that is in no verifier's metro.
func (p *Path) RoundTripTo(at geo.Point) time.Duration { return p.roundTrip(at, hashName("")) }

// TypicalRoundTrip adds the prover's signing, and the jitter that is expected in the second fastest of three probes, or
// of the sixteen for which a browser's near verifiers have time.
func (p *Path) TypicalRoundTrip(v *Verifier) time.Duration {
	const secondOfThree, secondOfSixteen = 1.0/3 + 1.0/2, 1.0/16 + 1.0/15 // in means of an exponential
	if p.Browser {
		return p.RoundTrip(v) + p.Signing() + p.delay(browserLeastMs+secondOfSixteen*(browserMeanMs+p.Map.JitterMs+p.Map.SpreadMs))
	}
	return p.RoundTrip(v) + p.Signing() + p.delay(secondOfThree*p.Map.JitterMs+p.Map.SpreadMs/2)
}

// Signing is how long an honest prover takes to sign an answer.
func (p *Path) Signing() time.Duration {
	return p.delay(float64(world.SigningTime) / float64(time.Millisecond))
}

// Flight is the delay over a distance and back on straight fibre.
func (p *Path) Flight(km float64) time.Duration { return p.delay(2 * km / world.FibreKmPerMs) }

func (p *Path) roundTrip(to geo.Point, metroHash uint64) time.Duration {
	stretch := uniform(p.Map.Stretch, p.Seed, metroHash)
	return p.Flight(geo.DistanceKm(p.Position, to)*stretch) + p.delay(uniform(p.Map.AccessMs, p.Seed, 0))
}

// oneWay is half of a round trip. Two of them are never less than the whole.
func (p *Path) oneWay(to *member) time.Duration {
	return halfUp(p.roundTrip(to.Position, to.metroHash))
}

// Jitter draws one round trip's jitter, and a browser's time to answer.
func (p *Path) Jitter(rng *rand.Rand) time.Duration {
	ms := rng.ExpFloat64() * p.Map.JitterMs
	if p.Map.SpreadMs > 0 { // Other maps keep their seeded draws.
		ms += rng.Float64() * p.Map.SpreadMs
	}
	if p.Browser {
		ms += browserLeastMs + rng.ExpFloat64()*browserMeanMs
	}
	return p.delay(ms)
}

// loses draws one packet's fate.
func (p *Path) loses(rng *rand.Rand) bool { return rng.Float64() < p.Map.Loss }

// delay rounds up, as the link is never early.
func (p *Path) delay(ms float64) time.Duration {
	if p.Slow > 0 {
		ms *= p.Slow
	}
	return time.Duration(math.Ceil(ms * float64(time.Millisecond)))
}

// uniform returns the same point of the range whenever it gets the same seed and key.
func uniform(within [2]float64, seed, key uint64) float64 {
	unit := float64(Mix(seed, key)>>11) / (1 << 53)
	return within[0] + unit*(within[1]-within[0])
}

// Mix derives an independent seed from a seed and a key, with SplitMix64's finaliser.
func Mix(seed, key uint64) uint64 {
	scramble := func(x uint64) uint64 {
		x += 0x9e3779b97f4a7c15
		x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
		x = (x ^ x>>27) * 0x94d049bb133111eb
		return x ^ x>>31
	}
	return scramble(scramble(seed) ^ key)
}

func halfUp(roundTrip time.Duration) time.Duration { return (roundTrip + 1) / 2 }
