package pick

import (
	"cmp"
	"math"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/base/lazy"
	"regioncheck/internal/geo/approx"
)

const (
	// mostLostMetros bounds the plans that are kept. Past it, stand-ins make do.
	mostLostMetros = 2
	// standIns is how many verifiers are listed for each slot.
	standIns = 32
	// swapRounds is how often every slot is reconsidered, at most.
	swapRounds = 2
	// A plan has lower prices than a pick with a hint. Real provers bunch in places that the crowd
	// does not know of, so a slot that helps a few of the crowd may help many of them.
	slotPrice   = 0.25
	planKmPrice = 0.0005
)

// plan is the set that every check in a region wants when it has no hint: the one that confirms the
// most of an imagined crowd. It is worked out on first use, for each kind of proof.
type plan struct {
	slots []slot
	// fallbacks are the plans for when a metro of this one is down. Stand-ins are chosen one at a
	// time, with all the others present, so they make up for a whole metro poorly.
	fallbacks []fallback
}

// slot lists who may fill one place in a set, best first.
type slot []standIn

type standIn struct {
	*member
	pay float32 // the points that it adds to the other slots
}

type fallback struct {
	metro int
	plan  *lazy.Value[plan]
}

func (p *Picker) preparePlans() {
	p.plans = map[needs]*lazy.Value[plan]{}
	for anchors := range 3 {
		for _, n := range []needs{{anchors, 1}, {anchors, 2}} {
			p.plans[n] = p.planWithout(nil, n)
		}
	}
}

// planWithout returns the plan for the fleet less some metros.
func (p *Picker) planWithout(lost []int, n needs) *lazy.Value[plan] {
	return lazy.New(func() *plan {
		made := &plan{slots: p.imagineCrowd(lost, n).slots()}
		for _, s := range made.slots {
			metro := s[0].metro
			if len(lost) < mostLostMetros && !slices.ContainsFunc(made.fallbacks, func(f fallback) bool { return f.metro == metro }) {
				made.fallbacks = append(made.fallbacks, fallback{metro, p.planWithout(append(slices.Clone(lost), metro), n)})
			}
		}
		return made
	})
}

// Plan does the costly work that picks under a policy share, for the verifiers that are usable now.
func (p *Picker) Plan(policy api.Policy, load Load) {
	d := p.drafts.Get().(*draft)
	defer p.drafts.Put(d)
	d.reset(policy, load)
	d.fitting((*lazy.Value[plan]).Get)
	d.canSurviveLiar()
}

// Planned reports whether Plan has nothing left to do.
func (p *Picker) Planned(policy api.Policy, load Load) bool {
	d := p.drafts.Get().(*draft)
	defer p.drafts.Put(d)
	d.reset(policy, load)
	return d.fitting((*lazy.Value[plan]).Made) != nil && d.currentFinding() != nil
}

// fitting returns the plan for the metros that are up, or nil if get does for one on the way there.
func (d *draft) fitting(get func(*lazy.Value[plan]) *plan) *plan {
	p := get(d.plans[d.needs])
	for p != nil {
		lost := slices.IndexFunc(p.fallbacks, func(f fallback) bool { return !d.isUp(&d.metros[f.metro]) })
		if lost < 0 {
			break
		}
		p = get(p.fallbacks[lost].plan)
	}
	return p
}

// followPlan fills each slot with the stand-in that costs least, load included.
func (d *draft) followPlan() {
	for _, s := range d.fitting((*lazy.Value[plan]).Get).slots {
		var best *member
		least := float32(math.MaxFloat32)
		for _, v := range s {
			// Small losses count for more, because several stand-ins lose more than their sum. Large ones must still give
			// way to a verifier that is full.
			loss := 4 * float32(math.Sqrt(float64(s[0].pay-v.pay)))
			if loss >= least {
				break
			}
			if price, free := d.price(v.member); free && loss+price < least {
				best, least = v.member, loss+price
			}
		}
		if best != nil && d.leavesRoom(best) {
			d.add(best)
		}
	}
}

// slots fills every place in a set, and then gives up those that do not pay for themselves.
func (c *crowd) slots() []slot {
	var set []*member
	for len(set) < min(api.MaxVerifiers, len(c.verifiers)) {
		set = append(set, c.rank(set)[0].member)
	}
	slots := c.improve(set)
	for len(set) > api.MinVerifiers+1 {
		idlest := slices.MinFunc(slots, func(a, b slot) int { return cmp.Compare(a[0].pay, b[0].pay) })[0]
		if idlest.pay >= slotPrice {
			break
		}
		set = without(set, slices.Index(set, idlest.member))
		slots = c.improve(set)
	}
	// Those who surround the centre come first, so that no place has to be held back for them.
	var faced approx.Compass
	for i := range slots {
		slices.SortStableFunc(slots[i:], func(a, b slot) int { return (b[0].faces &^ faced).Count() - (a[0].faces &^ faced).Count() })
		faced |= slots[i][0].faces
	}
	return slots
}

func without[T any](set []T, i int) []T { return slices.Delete(slices.Clone(set), i, i+1) }

// improve swaps members of the set while that raises its score. It returns each one's slot.
func (c *crowd) improve(set []*member) []slot {
	slots := make([]slot, len(set))
	for step, unchanged := 0, 0; step < swapRounds*len(set) && unchanged < len(set); step++ {
		i := step % len(set)
		slots[i] = c.rank(without(set, i))
		if best := slots[i][0].member; best != set[i] {
			set[i], unchanged = best, 0
		}
		unchanged++
	}
	return slots
}

// rank lists who could join the others.
func (c *crowd) rank(others []*member) slot {
	var faced approx.Compass
	farthestKm := c.nearKm
	for _, v := range others {
		faced, farthestKm = faced|v.faces, max(farthestKm, v.at.Km(c.centre))
	}
	gains := c.gains(others)
	ranked := make(slot, 0, len(gains))
	for i, v := range c.verifiers {
		if !slices.Contains(others, v) {
			km := v.at.Km(c.centre)
			pay := gains[i] + urgent*facePrice*float32((v.faces&^faced).Count()) - planKmPrice*km - waitPrice*max(0, km-farthestKm)
			ranked = append(ranked, standIn{v, pay})
		}
	}
	slices.SortStableFunc(ranked, func(a, b standIn) int { return cmp.Compare(b.pay, a.pay) })
	return slices.Clone(ranked[:min(standIns, len(ranked))])
}
