package pick

import (
	"slices"

	"regioncheck/api"
	"regioncheck/internal/base/lazy"
	"regioncheck/internal/geo"
)

// asWell is a tolerance, in percentage points. A set whose chance of confirming is lower by no more than this counts as
// equally good.
const asWell = 1

// Instead returns a set of verifiers that have room, if one would confirm the prover as well as the given set. Otherwise it
// returns nil: a refusal can be tried again, but a verdict cannot.
func (p *Picker) Instead(given []Choice, hint *geo.Point, policy api.Policy, load Load, hasRoom func(i int) bool) []Choice {
	if choices, asGood := p.among(given, hint, policy, load, hasRoom, true); asGood {
		return choices
	}
	return nil
}

// among returns the best set of the allowed verifiers, or nil if they have none. It also compares that with the given set.
// With replan, a metro that has none allowed gets a plan without it, which takes up to a tenth of a second the first time.
func (p *Picker) among(
	given []Choice, hint *geo.Point, policy api.Policy, load Load, allowed func(i int) bool, replan bool,
) (choices []Choice, asGood bool) {
	d := p.drafts.Get().(*draft)
	defer p.drafts.Put(d)
	// A search asks about each several times, and an answer may take a lock.
	const unasked, yes, no = 0, 1, 2
	d.answers = slices.Grow(d.answers[:0], len(p.byIndex))[:len(p.byIndex)]
	clear(d.answers)
	narrowed := func(i int) (float64, bool) {
		if d.answers[i] == unasked {
			if d.answers[i] = no; allowed(i) {
				d.answers[i] = yes
			}
		}
		if d.answers[i] == no {
			return 0, false
		}
		return load(i)
	}
	if !replan {
		d.planLoad = load
		defer func() { d.planLoad = nil }()
	}
	if d.assemble(hint, policy, narrowed) != nil || !d.canAnchor() {
		return nil, false
	}
	choices, d.load = d.choices(), load
	return choices, d.confirmsAsWell(choices, given)
}

// asGood compares two sets as among does, without a search.
func (p *Picker) asGood(choices, given []Choice, hint *geo.Point, policy api.Policy, load Load) bool {
	d := p.drafts.Get().(*draft)
	defer p.drafts.Put(d)
	d.begin(hint, policy, load)
	return d.confirmsAsWell(choices, given)
}

func (d *draft) confirmsAsWell(choices, given []Choice) bool {
	return d.chanceOf(choices) >= d.chanceOf(given)-asWell
}

// chanceOf estimates the chance that a set confirms the draft's prover, in percentage points. It leaves out a term that is the same
// for all sets, so only differences have a meaning.
func (d *draft) chanceOf(choices []Choice) (points float32) {
	has := func(v *member) bool {
		return slices.ContainsFunc(choices, func(c Choice) bool { return c.Index == v.index })
	}
	if len(d.threats) == 0 {
		var used []*member
		for _, s := range d.fitting((*lazy.Value[plan]).Get).slots {
			if i := slices.IndexFunc(s, func(v standIn) bool { return has(v.member) && !slices.Contains(used, v.member) }); i >= 0 {
				points, used = points+s[i].pay, append(used, s[i].member)
			}
		}
		return points
	}
	members := make([]*member, 0, api.MaxVerifiers)
	for _, c := range choices {
		members = append(members, d.byIndex[c.Index])
	}
	slices.SortFunc(members, func(a, b *member) int { return a.index - b.index }) // The last of a metro counts for less.
	d.empty(&d.set)
	for _, v := range members {
		d.add(v)
	}
	// Provers on slower links are fewer, but they count too.
	const slowerWeight = 0.1
	whole := d.set.rating(false).whole
	return min(whole, 100) + slowerWeight*max(whole-100, 0)
}

// An UncoveredError is the error of a pick that could confirm nobody only because verifiers are down.
type UncoveredError struct {
	error
	// Choices are the best of those that are up. They can still bound a prover's distance.
	Choices []Choice
}

func (u UncoveredError) Unwrap() error { return u.error }

// despite returns the error for a pick that failed. That is an UncoveredError if some verifier is up, and the pick would
// have succeeded with all of them up. Otherwise it is the fault as given.
func (d *draft) despite(fault error, policy api.Policy) error {
	if !d.coverable(policy) {
		return fault
	}
	_ = d.fill() // It may be too few, which is known.
	if len(d.chosen) == 0 {
		return fault
	}
	choices := make([]Choice, len(d.chosen))
	for i := range choices {
		choices[i].Index = d.chosen[i].index
	}
	return UncoveredError{fault, choices}
}

// coverable reports whether a pick would succeed with every verifier up.
func (d *draft) coverable(policy api.Policy) bool {
	q := question{anchors: uint8(d.needs.anchors), discs: uint8(d.needs.discs), quorum: uint8(d.quorum)}
	known, found := d.covers.Load(q)
	if !found {
		_, err := d.Pick(new(d.region.Centre()), policy, func(int) (float64, bool) { return 0, true })
		known, _ = d.covers.LoadOrStore(q, err == nil)
	}
	return known == true
}
