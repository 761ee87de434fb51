package coordinator

// This file has what differs for the checks of watched servers.

import (
	"context"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/followup"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/wire"
)

// owedRate is how often a second an agent may try for a challenge that it is owed. An honest one pauses for longer.
const owedRate = 10

// A ServerAsk is an agent's, in the terms of its server's enrolment.
type ServerAsk struct {
	api.Ask
	// Owed says that the server has had no challenge in this time slot. The ask then draws on a share of the service that is
	// apart from its tenant's, and the tenant's subject rate does not apply. So a host cannot crowd out its own checks.
	Owed bool
	// Slot is set for a server with data.
	Slot *SlotTerms
}

// SlotTerms are all that the id of a slot's challenge depends on, beside the server. Every coordinator gives the same id for
// them however often it is asked, and the ledger takes its verdict until api.ChallengeLife after IssuedMs.
type SlotTerms struct {
	Epoch    uint64
	IssuedMs int64
	// Border is the id of a shape, which need no longer be the region's.
	Border       string
	FreshSeconds uint32
	Speed        float64
}

// IssueForServer is Issue for a watched server.
func (c *Coordinator) IssueForServer(ctx context.Context, tenant string, ask *ServerAsk) (issued *api.Challenge, err error) {
	defer func() { c.countAsk(tenant, ask.Region, err) }()
	if err := checkAsk(&ask.Ask); err != nil {
		return nil, err
	}
	issuer := c.issuerAt(c.Catalog.Snapshot()) // before the border is read
	border, err := c.borderOfServer(ctx, tenant, ask)
	if err != nil {
		return nil, err
	}
	account := tenant
	if ask.Owed {
		account = owedAccount(tenant)
	}
	a, err := c.admit(tenant, account, &ask.Ask)
	if err != nil {
		return nil, err
	}
	a.shapes.border, a.issuer = border, issuer
	if ask.Slot == nil {
		return c.issueOnCore(ctx, turnWait, a, c.issue)
	}
	a.slotMs = ask.Slot.IssuedMs
	a.fresh = ask.Slot.FreshSeconds
	return c.issueOnCore(ctx, longTurnWait, a, func(a *admitted) (*api.Challenge, error) {
		if a.now.Epoch != ask.Slot.Epoch || a.plan.speed != ask.Slot.Speed {
			return nil, web.Unavailable("the terms of this slot's challenge have just changed")
		}
		return c.issue(a)
	})
}

func (c *Coordinator) borderOfServer(ctx context.Context, tenant string, ask *ServerAsk) (*catalog.Shape, error) {
	if ask.Slot == nil {
		return c.borderOf(ctx, tenant, ask.Region)
	}
	if err := c.Catalog.Snapshot().CheckRegion(tenant, ask.Region); err != nil {
		return nil, err
	}
	return c.Catalog.Shape(ctx, tenant, ask.Slot.Border)
}

// owedAccount is no tenant's name.
func owedAccount(tenant string) string { return tenant + "/servers" }

// repeatMark begins the random bytes of a server's challenge that was not owed, so that its token says so in a form that
// every release can open. A host could otherwise save up repeats, and submit them at once from its servers' share.
const repeatMark = 0xff

// markRepeat is for a challenge with random bytes, which has drawn on an account.
func markRepeat(terms *challenge.Terms, account string) {
	switch {
	case !isServersOwn(terms.Context):
	case account == terms.Tenant:
		terms.Random[0] = repeatMark
	default:
		terms.Random[0] %= repeatMark
	}
}

func wasOwed(terms *challenge.Terms) bool {
	return isServersOwn(terms.Context) && terms.Random[0] != repeatMark
}

// accountOf is whose share a challenge has drawn on.
func accountOf(terms *challenge.Terms) string {
	if wasOwed(terms) {
		return owedAccount(terms.Tenant)
	}
	return terms.Tenant
}

// isServersOwn reports whether a context is of a watched server's check, and not of a follow-up.
func isServersOwn(context string) bool {
	return isServer(context) && !strings.HasSuffix(context, followup.Suffix)
}

// pickForSlot takes no account of load, so that asking again brings no other verifiers to try one's luck at.
func (c *Coordinator) pickForSlot(plan *plan, ask *api.Ask) ([]choice, error) {
	picked, err := plan.picker.Choose((*geo.Point)(ask.Hint), ask.Policy, func(i int) (float64, bool) {
		_, usable := plan.loadOverUDP(i)
		return 0, usable
	})
	for i := range picked {
		picked[i].Needed = slowAfter(plan.region, &plan.candidates[picked[i].Index].Listing, plan.speed)
	}
	return c.leaseChosen(plan, picked, err)
}

// slowAfter is the round trip from a verifier whose disc reaches dataproof.MarginKm beyond the border, or 0 if it can be no anchor.
func slowAfter(r *region.Region, v *api.Listing, speed float64) time.Duration {
	site := r.Site(geo.Point(v.Position))
	if site.BorderKm <= v.ErrorKm || !site.Inside {
		return 0
	}
	return time.Duration((site.BorderKm - v.ErrorKm + dataproof.MarginKm) / judge.RadiusKm(time.Second, speed, 0) * float64(time.Second))
}

// dropFalseLimits leaves out each of a slot's reports that states a longer limit than its pass had. A server's witnesses are
// chosen by those limits, so any picked liar could otherwise make itself one, and call every slot clean.
//
// Such a report then counts as missing. Any label that excused it would excuse a host that forged one.
func dropFalseLimits(c record.Case) {
	terms := &c.Record.Challenge
	if !terms.Slot {
		return
	}
	for i := range c.Record.Measurements {
		w := &c.Record.Measurements[i]
		report, err := wire.ParseReport(w.Report)
		// The microsecond allows for another processor's rounding.
		if err == nil && report.Limit > slowAfter(c.Region, &c.Verifiers[i].Listing, terms.Speed)+time.Microsecond {
			w.Report = nil
		}
	}
}
