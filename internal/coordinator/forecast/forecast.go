// Package forecast says how honest provers' checks would go. It runs the service's own picker and judge on the round
// trips of a model link.
package forecast

import (
	"errors"
	"hash/fnv"
	"math/rand/v2"
	"time"

	"regioncheck/api"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/region"
)

// fibreSpeed is the model's signal speed, in km per ms.
const fibreSpeed = 200

// Link is how provers reach verifiers. Each value is even between its least and its most.
type Link struct {
	// AccessMs is added to every round trip. It is drawn for each prover.
	AccessMs [2]float64 `json:"access_ms"`
	// Stretch is a route's length over the great circle's. It is drawn for each prover and metro.
	Stretch [2]float64 `json:"stretch"`
}

// Fibre is straight fibre, with the delay of a prover's own link, jitter and signing.
var Fibre = Link{AccessMs: [2]float64{0.06, 0.2}, Stretch: [2]float64{1, 1.05}}

// Steady returns a link that is the same for every prover.
func Steady(accessMs, stretch float64) Link {
	return Link{[2]float64{accessMs, accessMs}, [2]float64{stretch, stretch}}
}

// RoundTrip is the time over a route of so many km, for a cluster with that signal speed.
func RoundTrip(routeKm, accessMs, speed float64) time.Duration {
	return time.Duration((2*routeKm/fibreSpeed + accessMs) * judge.Slowdown(speed) * float64(time.Millisecond))
}

// Trial is one set of circumstances.
type Trial struct {
	Region *region.Region
	Fleet  []pick.Verifier
	// Down, if set, says which of the fleet have failed.
	Down   func(i int) bool
	Speed  float64
	Policy api.Policy
	Link   Link
}

// Result is how one prover's check would go.
type Result struct {
	// Refusal is set if no challenge would be issued.
	Refusal error
	Picked  []int
	Reason  api.Reason
}

// Confirmed reports whether the verdict would be CONFIRMED.
func (r Result) Confirmed() bool { return r.Reason == "" }

// Run checks a prover at each place, with its true position as the hint. A prover's link and the luck of its pick follow
// from its place and index, so that its result changes between trials only if the fleet gives it cause.
func (t Trial) Run(provers []geo.Point, indexes []int) []Result {
	picker := pick.New(t.Region, t.Fleet, t.Speed)
	load := func(i int) (float64, bool) { return 0, t.Down == nil || !t.Down(i) }
	in := judge.Input{Region: t.Region, Speed: t.Speed, Policy: t.Policy}
	results := make([]Result, len(indexes))
	for i, index := range indexes {
		at := provers[index]
		picked, err := picker.Seed(uint64(index)).Pick(&at, t.Policy, load)
		if err != nil {
			results[i] = Result{Refusal: err, Reason: reasonFor(err)}
			continue
		}
		in.Valid = in.Valid[:0]
		for _, p := range picked {
			v := t.Fleet[p]
			km := geo.DistanceKm(at, v.Position) * draw(t.Link.Stretch, index, v.Metro)
			rtt := RoundTrip(km, draw(t.Link.AccessMs, index, ""), t.Speed)
			in.Valid = append(in.Valid, judge.Measurement{Metro: v.Metro, Position: v.Position, ErrorKm: v.ErrorKm, RTT: rtt})
		}
		results[i] = Result{Picked: picked, Reason: judge.Judge(in).Reason}
	}
	return results
}

// Share is the part of the provers that would be confirmed.
func (t Trial) Share(provers []geo.Point) float64 {
	return float64(Confirmed(t.Run(provers, All(len(provers))))) / float64(len(provers))
}

// All returns the indexes of n provers.
func All(n int) []int {
	indexes := make([]int, n)
	for i := range indexes {
		indexes[i] = i
	}
	return indexes
}

// Confirmed counts the results that are.
func Confirmed(results []Result) (n int) {
	for _, r := range results {
		if r.Confirmed() {
			n++
		}
	}
	return n
}

func reasonFor(refusal error) api.Reason {
	switch {
	case errors.Is(refusal, pick.ErrNotSurrounded):
		return api.ReasonNotSurrounded
	case errors.Is(refusal, pick.ErrNoAnchor):
		return api.ReasonNoAnchor
	case errors.Is(refusal, pick.ErrRestsOnOne):
		return api.ReasonRestsOnOneVerifier
	}
	return api.ReasonTooFewVerifiers
}

// draw returns the same point of a range whenever it gets the same prover and name.
func draw(within [2]float64, prover int, name string) float64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(name)) // never fails
	unit := float64(rand.NewPCG(uint64(prover), hash.Sum64()).Uint64()>>11) / (1 << 53)
	return within[0] + unit*(within[1]-within[0])
}
