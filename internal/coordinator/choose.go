package coordinator

import (
	"errors"
	"math/rand/v2"
	"time"

	"regioncheck/api"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/geo"
)

// choice is a picked candidate.
type choice struct {
	pick.Choice
	lease roster.Lease
}

// pick also reports whether verifiers that are down put CONFIRMED out of reach. The choices then only measure a distance.
func (c *Coordinator) pick(plan *plan, ask *api.Ask) (choices []choice, verifiersDown bool, err error) {
	picked, err := c.sets.Choose(plan.picker, (*geo.Point)(ask.Hint), ask.Policy, plan.load, plan.indexesOf(ask.Prepared)...)
	if err != nil && isServer(ask.Context) { // Agents use UDP, unless they are behind a proxy.
		picked, err = c.sets.Choose(plan.picker, (*geo.Point)(ask.Hint), ask.Policy, plan.loadOverUDP)
	}
	uncovered, verifiersDown := errors.AsType[pick.UncoveredError](err)
	if verifiersDown {
		picked, err = plan.lastResort(ask, uncovered.Choices), nil
	} else if err == nil {
		picked = c.sets.Avoiding(plan.picker, picked, (*geo.Point)(ask.Hint), ask.Policy, plan.load, plan.suspect)
	}
	choices, err = c.leaseChosen(plan, picked, err)
	return choices, verifiersDown, err
}

// lastResort is for a region that the verifiers in service do not cover. It returns a set that covers it with the help of some that
// only this coordinator may be unable to reach, or else the set that it is given.
func (p *plan) lastResort(ask *api.Ask, uncovered []pick.Choice) []pick.Choice {
	picked, err := p.picker.Choose((*geo.Point)(ask.Hint), ask.Policy, p.loadAtLastResort)
	if err != nil {
		return uncovered
	}
	for _, c := range picked {
		p.candidates[c.Index].score.Trial()
	}
	return picked
}

// leaseChosen takes what a picker returned.
func (c *Coordinator) leaseChosen(plan *plan, picked []pick.Choice, err error) ([]choice, error) {
	// During a grace period the best verifiers may not have been heard yet.
	if !c.Roster.Ready() {
		return nil, web.Unavailable(roster.ErrGracePeriod.Error())
	}
	if err != nil {
		return nil, api.RetryLater(api.CodeNoCoverage, time.Second+rand.N(2*time.Second), err.Error())
	}
	return plan.lease(picked)
}

func (p *plan) lease(picked []pick.Choice) ([]choice, error) {
	choices := make([]choice, len(picked))
	for i, s := range picked {
		lease, up := p.candidates[s.Index].member.Lease()
		if !up {
			return nil, web.Unavailable("a verifier went down as it was picked")
		}
		choices[i] = choice{s, lease}
	}
	return choices, nil
}
