package pick

import (
	"slices"

	"regioncheck/api"
	"regioncheck/internal/geo"
)

// detourKm is how much farther from the region a suspect's stand-in may be. A check waits for its farthest verifier.
const detourKm = 400

// Avoiding returns a set that does not depend on suspects, if others nearby could confirm anybody. Where they would do worse than
// the given set, or have no report to lose, it keeps that set's suspects beside them, since their reports may still count.
func (p *Picker) Avoiding(given []Choice, hint *geo.Point, policy api.Policy, load Load, suspect func(i int) bool) []Choice {
	isSuspect := func(c Choice) bool { return c.Role != Spare && suspect(c.Index) }
	if !slices.ContainsFunc(given, isSuspect) {
		return given
	}
	near := p.nearEnough(given)
	// Suspects change by the second, and a large fleet has many metros so small that all their members are.
	others, asGood := p.among(given, hint, policy, load, func(i int) bool { return !suspect(i) && near(i) }, false)
	switch {
	case others == nil:
		return given
	case asGood && len(others) > quorumOf(policy):
		return others
	}
	both := make([]Choice, 0, 2*api.MaxVerifiers)
	for _, c := range given {
		// One of the others may have become a suspect just now.
		if isSuspect(c) && !slices.ContainsFunc(others, func(other Choice) bool { return other.Index == c.Index }) {
			both = append(both, c)
		}
	}
	both = append(both, others...)
	switch {
	case len(both) <= api.MaxVerifiers || both[api.MaxVerifiers].Role == Spare:
		return both[:min(len(both), api.MaxVerifiers)]
	case asGood: // There is no room for both.
		return others
	}
	return given
}

// nearEnough returns a test of whether a verifier is at most detourKm farther from the centre than the farthest of a set.
func (p *Picker) nearEnough(set []Choice) func(i int) bool {
	var farthest float32
	for _, c := range set {
		farthest = max(farthest, p.centreKm[c.Index])
	}
	return func(i int) bool { return p.centreKm[i] <= farthest+detourKm }
}
