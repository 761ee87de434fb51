package coordinator

import (
	"cmp"
	"context"

	"regioncheck/internal/base/fair"
	"regioncheck/internal/base/lazy"
	"regioncheck/internal/cluster/catalog"
)

// newPlanning returns turns apart from those of checks, which wait for far less time than a plan can take. No tenant gets all of them.
func newPlanning() *fair.Turns {
	limits := intricateLimits()
	limits.All = limits.Each + 1
	return fair.NewTurns(limits)
}

func (c *Coordinator) planFor(ctx context.Context, tenant, name string) (*plan, error) {
	border, err := c.borderOf(ctx, tenant, name)
	if err != nil {
		return nil, err
	}
	return c.planOf(tenant, border)
}

// planOf does geometry on the border for every verifier, unless the plan has been made before.
func (c *Coordinator) planOf(tenant string, border *catalog.Shape) (*plan, error) {
	return c.findPlan(tenant, border, (*lazy.Value[plan]).Get)
}

// findPlan returns no plan if get does not.
func (c *Coordinator) findPlan(tenant string, border *catalog.Shape, get func(*lazy.Value[plan]) *plan) (*plan, error) {
	fleet, err := c.currentFleet()
	if err != nil {
		return nil, err
	}
	whole, countries := get(fleet.plan(border)), c.Catalog.Snapshot().CountriesOf(tenant)
	if whole == nil || len(countries) == 0 {
		return whole, nil
	}
	return get(whole.within(countries)), nil
}

// planForPicks returns a plan from which an ask's picks are cheap. Planning costs as much as thousands of picks, whatever the
// border's size, so it takes the account's turn. Given noWait, it returns that context's error instead.
func (c *Coordinator) planForPicks(ctx context.Context, a *admitted) (*plan, error) {
	p, err := c.findPlan(a.tenant, a.shapes.border, (*lazy.Value[plan]).Made)
	if err != nil || p != nil && p.picker.Planned(a.Policy, p.load) {
		return p, err
	}
	refusal := inTurn(ctx, c.planning, longTurnWait, a.account, func() {
		if p, err = c.planOf(a.tenant, a.shapes.border); err == nil {
			p.picker.Plan(a.Policy, p.load)
		}
	})
	return p, cmp.Or(refusal, err)
}
