package pick

import (
	"slices"

	"regioncheck/api"
	"regioncheck/internal/geo"
)

// Avoiding returns a set that does not depend on suspects, if the others could confirm anybody. Where they would do worse than
// the given set, it keeps that set's suspects beside them, since their reports may still count.
func (p *Picker) Avoiding(given []Choice, hint *geo.Point, policy api.Policy, load Load, suspect func(i int) bool) []Choice {
	isSuspect := func(c Choice) bool { return c.Role != Spare && suspect(c.Index) }
	if !slices.ContainsFunc(given, isSuspect) {
		return given
	}
	others, asGood := p.among(given, hint, policy, load, func(i int) bool { return !suspect(i) })
	switch {
	case others == nil:
		return given
	case asGood:
		return others
	}
	both := make([]Choice, 0, 2*api.MaxVerifiers)
	for _, c := range given {
		if isSuspect(c) {
			both = append(both, c)
		}
	}
	both = append(both, others...)
	if len(both) > api.MaxVerifiers && both[api.MaxVerifiers].Role != Spare {
		return given
	}
	return both[:min(len(both), api.MaxVerifiers)]
}
