package coordinator

import (
	"cmp"
	"context"
	"time"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/protocol/dataproof"
)

// IssueSlot returns a server's one challenge of a time slot, dated issuedMs. Every coordinator gives it the same id, however
// often it is asked, and the ledger takes its verdict until api.ChallengeLife after that date.
//
// The first ask of each slot draws on a share of the service that is apart from its tenant's. So a host cannot crowd out
// its own slots, with other asks or by asking again.
func (c *Coordinator) IssueSlot(ctx context.Context, tenant string, ask *api.Ask, issuedMs int64, first bool) (issued *api.Challenge, err error) {
	account := tenant
	if first {
		account = slotsAccount(tenant)
	}
	a, err := c.admit(ctx, tenant, account, ask)
	if err == nil {
		a.slotMs = issuedMs
		bug := c.inQueue(func() { issued, err = c.issue(a) })
		err = cmp.Or(bug, err)
	}
	c.metrics.countAsks(tenant, ask.Region, err, 1)
	return issued, err
}

// slotsAccount is no tenant's name.
func slotsAccount(tenant string) string { return tenant + "/slots" }

// pickForSlot takes no account of load, so that asking again brings no other verifiers to try one's luck at.
func (c *Coordinator) pickForSlot(plan *plan, ask *api.Ask) ([]choice, error) {
	picked, err := plan.picker.Choose((*geo.Point)(ask.Hint), ask.Policy, func(i int) (float64, bool) {
		_, usable := plan.loadOverUDP(i)
		return 0, usable
	})
	for i := range picked {
		picked[i].Needed = plan.slowAfter(picked[i].Index)
	}
	return c.leaseChosen(plan, picked, err)
}

// slowAfter is the round trip from candidate i whose disc reaches dataproof.MarginKm beyond the border, or 0 if it can be no anchor.
func (p *plan) slowAfter(i int) time.Duration {
	v := p.candidates[i]
	_, km := p.region.NearestBorder(geo.Point(v.Position))
	if km <= v.ErrorKm || !p.region.Contains(geo.Point(v.Position)) {
		return 0
	}
	return time.Duration((km - v.ErrorKm + dataproof.MarginKm) / judge.RadiusKm(time.Second, p.speed, 0) * float64(time.Second))
}
