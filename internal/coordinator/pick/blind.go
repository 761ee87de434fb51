package pick

import (
	"math"
	"slices"
	"sync"

	"regioncheck/api"
)

const (
	blindVariants = 4
	// mostLostMetros bounds the plans that are kept. Past it, stand-ins make do.
	mostLostMetros = 2
)

// blindPlan is the set that every check in a region wants when it has no hint: the one that
// confirms the most of an imagined crowd. It is worked out on first use, for each kind of proof.
type blindPlan struct {
	seats []seat
	// fallbacks are the plans for when a metro of this one is down. Stand-ins are chosen one at a
	// time, with all the others present, so they make up for a whole metro poorly.
	fallbacks []fallback
}

type fallback struct {
	metro int
	plan  func() *blindPlan
}

func blindVariant(policy api.Policy) int {
	variant := 0
	if policy.SurvivesLiar() {
		variant |= 1
	}
	if policy.Anchors() > 0 {
		variant |= 2
	}
	return variant
}

func (p *Picker) prepareBlindPlans() {
	for _, waive := range [][]api.Waiver{nil, {api.WaiveAnchor}, {api.WaiveSurviveLiar}, {api.WaiveAnchor, api.WaiveSurviveLiar}} {
		policy := api.Policy{Waive: waive}
		p.blind[blindVariant(policy)] = p.planWithout(nil, policy)
	}
}

// planWithout returns a function that plans for the fleet less some metros, the first time it is called.
func (p *Picker) planWithout(lost []int, policy api.Policy) func() *blindPlan {
	return sync.OnceValue(func() *blindPlan {
		plan := &blindPlan{seats: (&rehearsal{p.imagineCrowd(lost), policy}).seating()}
		for _, seat := range plan.seats {
			metro := seat[0].metro
			if len(lost) < mostLostMetros && !slices.ContainsFunc(plan.fallbacks, func(f fallback) bool { return f.metro == metro }) {
				plan.fallbacks = append(plan.fallbacks, fallback{metro, p.planWithout(append(slices.Clone(lost), metro), policy)})
			}
		}
		return plan
	})
}

// follow returns the plan that fits the metros that are up.
func (d *draft) follow(plan *blindPlan) *blindPlan {
	for _, f := range plan.fallbacks {
		if !d.isUp(&d.metros[f.metro]) {
			return d.follow(f.plan())
		}
	}
	return plan
}

// seatBlindPlan fills each seat with the stand-in that costs least, load included.
func (d *draft) seatBlindPlan() {
	for _, seat := range d.follow(d.blind[blindVariant(d.policy)]()).seats {
		var best *member
		least := math.Inf(1)
		for _, s := range seat {
			if s.loss >= least {
				break
			}
			if price, free := d.price(s.member); free && s.loss+price < least {
				best, least = s.member, s.loss+price
			}
		}
		if best != nil && d.leavesRoom(best) {
			d.add(best)
		}
	}
}
