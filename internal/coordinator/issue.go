package coordinator

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/stages"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/geo"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/challenge"
)

// admitted is an ask that has passed every test that is cheap or may have to wait.
type admitted struct {
	*api.Ask
	tenant string
	// account is whose share of the service it takes.
	account string
	fresh   uint32 // the tenant's FreshSeconds
	plan    *plan
	now     ledger.Instant
	// picked, if set, is taken in place of the verifiers around the region.
	picked []pick.Choice
	// slotMs, if set, dates the one challenge of a time slot.
	slotMs int64
}

// Issue returns a new challenge for an ask that the service makes for a tenant. It stores nothing.
func (c *Coordinator) Issue(ctx context.Context, tenant string, ask *api.Ask) (issued *api.Challenge, err error) {
	defer func() { c.countAsk(tenant, ask.Region, err) }()
	if err := checkAsk(ask); err != nil {
		return nil, err
	}
	a, err := c.admit(ctx, tenant, ask)
	if err != nil {
		return nil, err
	}
	if refusal := c.onCore(ctx, turnWait, tenant, a.plan.region, func() { issued, err = c.issue(a) }); refusal != nil {
		return nil, refusal
	}
	return issued, err
}

// answerAsks issues a batch of tenants' challenges.
func (c *Coordinator) answerAsks(calls []web.Call) {
	for _, call := range calls {
		call.Guard(func() { c.answerAsk(call) })
	}
	web.Flush(calls)
	c.metrics.stages.Done(stages.Ask, calls[0].Arrived, len(calls))
}

// answerAsk leaves an ask that must wait for its region to a goroutine of its own.
func (c *Coordinator) answerAsk(call web.Call) {
	ask := new(api.Ask)
	err := call.Decode(ask)
	if err == nil {
		err = checkTenantsAsk(ask)
	}
	var a *admitted
	if err == nil {
		var plan *plan
		if c.resolveRegion(noWait, call.Tenant, ask) == nil {
			plan = c.planAtHand(call.Tenant, ask.Region)
		}
		if plan == nil {
			go call.AnswerApart(func(ctx context.Context) (any, error) { return c.Issue(ctx, call.Tenant, ask) })
			return
		}
		a, err = c.admitFor(plan, call.Tenant, call.Tenant, ask)
	}
	var issued *api.Challenge
	if err == nil {
		issued, err = c.issue(a)
	}
	c.countAsk(call.Tenant, ask.Region, err)
	call.Answer(issued, err)
}

func (c *Coordinator) countAsk(tenant, region string, err error) {
	if err != nil {
		if _, known := catalog.RegionFor(c.Catalog.Snapshot(), tenant, region); !known {
			region = "" // or a caller could make any number of series
		}
	}
	c.metrics.countAsks(tenant, region, err, 1)
}

// refuseUnread refuses a request's asks if there is no room for any. In a flood, decoding them would be most of the work.
func (c *Coordinator) refuseUnread(tenant string, asks int) error {
	refusal := c.admission.Full(tenant, asks)
	if !refusal.Refused() {
		return nil
	}
	problem := c.refuse(refusal, asks)
	c.metrics.countUnreadAsks(tenant, problem, asks)
	return problem
}

func (c *Coordinator) admit(ctx context.Context, tenant string, ask *api.Ask) (*admitted, error) {
	if err := c.resolveRegion(ctx, tenant, ask); err != nil {
		return nil, err
	}
	plan, err := c.freshPlanFor(ctx, tenant, ask.Region)
	if err != nil {
		return nil, err
	}
	return c.admitFor(plan, tenant, tenant, ask)
}

func (c *Coordinator) admitFor(plan *plan, tenantName, account string, ask *api.Ask) (*admitted, error) {
	now, err := c.now()
	if err := cmp.Or(err, c.stepAside()); err != nil {
		return nil, err
	}
	tenant, ok := catalog.Tenants.Get(c.Catalog.Snapshot(), tenantName)
	if !ok {
		return nil, api.Refuse(api.CodeForbidden, "there is no tenant %.80q", tenantName)
	}
	if tenant.Closed {
		return nil, api.Refuse(api.CodeForbidden, "the tenant %s is closed", tenantName)
	}
	subjectRate := tenant.SubjectRate
	if account != tenantName {
		subjectRate = owedRate
	}
	// Admission comes before everything costly, so that refusing is cheap.
	if refusal := c.admission.Admit(account, limitedAs(ask), subjectRate); refusal.Refused() {
		return nil, c.refuse(refusal, 1)
	}
	return &admitted{ask, tenantName, account, tenant.FreshSeconds, plan, now, nil, 0}, nil
}

func (c *Coordinator) issue(a *admitted) (*api.Challenge, error) {
	ask, err := c.aimed(a)
	if err != nil {
		return nil, err
	}
	plan := a.plan
	terms, err := termsOf(ask)
	if err != nil {
		return nil, err
	}
	if terms.Extras, err = c.extrasOf(a, terms.KeyForm); err != nil {
		return nil, err
	}
	var choices []choice
	switch {
	case a.slotMs != 0:
		choices, err = c.pickForSlot(plan, ask)
	case a.picked == nil:
		choices, terms.VerifiersDown, err = c.pick(plan, ask)
	default:
		choices, err = plan.lease(a.picked)
	}
	if a.picked == nil && (err != nil || terms.VerifiersDown) {
		err = cmp.Or(c.elsewhere(plan, ask), err)
	}
	if err != nil {
		return nil, err
	}
	priority, refusal := c.place(a, choices)
	if refusal.Refused() && a.slotMs == 0 && a.picked == nil && !terms.VerifiersDown {
		if others := c.pickWithRoom(a, ask, choices); others != nil {
			choices = others
			priority, refusal = c.place(a, choices)
		}
	}
	if refusal.Refused() {
		return nil, c.refuse(refusal, 1)
	}
	terms.Picks = make([]challenge.Pick, len(choices))
	for i, choice := range choices {
		if choice.Role == pick.Spare {
			terms.Spares++
		}
		v := plan.candidates[choice.Index]
		terms.Picks[i] = challenge.Pick{Verifier: v.Listing.Verifier, Listing: v.id, Run: choice.lease.Run, Clock: choice.lease.Clock}
	}
	terms.Tenant, terms.FreshSeconds = a.tenant, freshSeconds(ask, a.fresh)
	terms.RegionHash, terms.Speed = plan.region.Hash(), plan.speed
	terms.Epoch, terms.IssuedMs = a.now.Epoch, cmp.Or(a.slotMs, a.now.Ms)
	if terms.Slot = a.slotMs != 0; !terms.Slot {
		_, _ = rand.Read(terms.Random[:]) // never fails
		markRepeat(&terms, a.account)
	}
	issued := c.present(challenge.New(terms), plan, choices, priority)
	if ask.FreshSeconds != nil && *ask.FreshSeconds > int(terms.FreshSeconds) {
		issued.FreshSeconds = int(terms.FreshSeconds)
	}
	if len(ask.Regions) > 0 {
		issued.Region = ask.Region
	}
	return issued, nil
}

// planAtHand returns the plan of a region whose asks a loop can answer, or nil.
func (c *Coordinator) planAtHand(tenant, name string) *plan {
	if plan, err := c.freshPlanFor(noWait, tenant, name); err == nil && !intricate(plan.region) {
		return plan
	}
	return nil
}

func (c *Coordinator) freshPlanFor(ctx context.Context, tenant, name string) (*plan, error) {
	if err := web.NeedFresh(c.Catalog); err != nil {
		return nil, err
	}
	return c.planFor(ctx, tenant, name)
}

func (c *Coordinator) planFor(ctx context.Context, tenant, name string) (*plan, error) {
	entry, err := c.regionFor(ctx, tenant, name)
	if err != nil {
		return nil, err
	}
	return c.planOfShape(ctx, tenant, entry.Current())
}

func (c *Coordinator) regionFor(ctx context.Context, tenant, name string) (*catalog.Region, error) {
	var entry *catalog.Region
	var lost error
	err := c.Catalog.Seek(ctx, func(s *catalog.Snapshot) (found bool) {
		entry, found = catalog.RegionFor(s, tenant, name)
		lost = s.CheckRegion(tenant, name)
		return found || lost != nil
	})
	if err := cmp.Or(err, lost); err != nil {
		return nil, err
	}
	if entry == nil {
		return nil, api.Refuse(api.CodeUnknownRegion, "there is no region %.80q", name)
	}
	return entry, nil
}

func (c *Coordinator) planOfShape(ctx context.Context, tenant, id string) (*plan, error) {
	shape, err := c.Catalog.Shape(ctx, tenant, id)
	if err != nil {
		return nil, err
	}
	fleet, err := c.currentFleet()
	if err != nil {
		return nil, err
	}
	return fleet.plan(shape).within(c.Catalog.Snapshot().CountriesOf(tenant)), nil
}

// present returns the challenge as the prover gets it: sealed, with a pass for each verifier.
func (c *Coordinator) present(issued challenge.Challenge, plan *plan, choices []choice, priority bool) *api.Challenge {
	targets := make([]api.Target, len(choices))
	for i, choice := range choices {
		v := plan.candidates[choice.Index]
		choice.lease.Data, choice.lease.Count = issued.Data != nil, issued.Slot
		choice.lease.KeyForm = issued.KeyForm
		targets[i] = api.Target{
			ID: v.Listing.Verifier, UDP: v.udp, WebSocket: v.webSocket,
			Pass:         choice.lease.Pass(issued.ID, issued.SubjectKey, priority, choice.Needed, api.ChallengeLife),
			ExpectMicros: plan.expect(choice.Index, (*geo.Point)(issued.Hint)).Microseconds(),
			BoundMicros:  plan.bound(choice.Index).Microseconds(),
			Spare:        choice.Role == pick.Spare, NeededMicros: plan.picker.Safe(choice.Choice).Microseconds(), Probes: choice.Role.Probes(),
		}
	}
	presented := &api.Challenge{
		ID: issued.ID.String(), Token: issued.Seal(c.Keys.Seal()), SubjectKey: issued.Key().String(),
		ExpiresAt: time.UnixMilli(issued.ExpiresMs()).UTC(), Verifiers: targets,
	}
	if issued.Data != nil {
		presented.Data = issued.Data.String()
	}
	return presented
}
