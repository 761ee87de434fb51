package coordinator

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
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

// admitted is an ask that has passed every test that is cheap. Its shapes are found next, and then its plan.
type admitted struct {
	*api.Ask
	tenant string
	// account is whose share of the service it takes.
	account string
	fresh   uint32 // the tenant's FreshSeconds
	shapes  shapes
	plan    *plan
	now     ledger.Instant
	issuer  challenge.Issuer
	// picked, if set, is taken in place of the verifiers around the region.
	picked []pick.Choice
	// slotMs, if set, dates the one challenge of a time slot.
	slotMs int64
	// synced says that the catalog has been read from the ledger since the ask came.
	synced bool
}

// Issue returns a new challenge for an ask that the service makes for a tenant. It stores nothing.
func (c *Coordinator) Issue(ctx context.Context, tenant string, ask *api.Ask) (issued *api.Challenge, err error) {
	defer func() { c.countAsk(tenant, ask.Region, err) }()
	if err := checkAsk(ask); err != nil {
		return nil, err
	}
	a, err := c.admit(tenant, tenant, ask)
	if err != nil {
		return nil, err
	}
	return c.issueApart(ctx, a)
}

// issueApart finishes an ask that may have to wait: for the catalog, for its shapes or for its tenant's turn.
func (c *Coordinator) issueApart(ctx context.Context, a *admitted) (_ *api.Challenge, err error) {
	a.shapes, err = c.shapesOf(ctx, a.tenant, a.Ask)
	if err != nil {
		return nil, err
	}
	issued, err := c.issueOnCore(ctx, turnWait, a, c.issue)
	if errors.Is(err, errUnknownPreviousKey) {
		if _, failure := c.Catalog.Sync(ctx); failure == nil {
			a.synced = true
			issued, err = c.issueOnCore(ctx, turnWait, a, c.issue)
		}
	}
	if errors.Is(err, errUnknownPreviousKey) {
		return nil, web.Unavailable(err.Error())
	}
	return issued, err
}

// issueOnCore gives an ask that has its shapes a core and a plan, and then calls issue.
func (c *Coordinator) issueOnCore(ctx context.Context, wait time.Duration, a *admitted, issue issuer) (issued *api.Challenge, err error) {
	if _, err := c.planForPicks(ctx, a); err != nil {
		return nil, err
	}
	if a.shapes.intricate() {
		issue = c.promised.limit(issue)
	}
	refusal := c.onCore(ctx, wait, a.account, a.shapes, func() {
		a.now, err = c.now() // Its waits must not shorten the challenge's life.
		if err == nil {
			issued, err = c.withPlan(a, issue)
		}
	})
	return issued, cmp.Or(refusal, err)
}

// An issuer makes the challenge of an ask that has its plan.
type issuer func(*admitted) (*api.Challenge, error)

func (c *Coordinator) withPlan(a *admitted, issue issuer) (_ *api.Challenge, err error) {
	a.plan, err = c.planOf(a.tenant, a.shapes.border)
	if err != nil {
		return nil, err
	}
	return issue(a)
}

// answerAsks issues a batch of tenants' challenges.
func (c *Coordinator) answerAsks(calls []web.Call) {
	for _, call := range calls {
		call.Guard(func() { c.answerAsk(call) })
	}
	web.Flush(calls)
	c.metrics.stages.Done(stages.Ask, calls[0].Arrived, len(calls))
}

// answerAsk leaves an ask that must wait to a goroutine of its own.
func (c *Coordinator) answerAsk(call web.Call) {
	ask := new(api.Ask)
	a, err := c.admitCall(call, ask)
	if err != nil {
		c.admission.TurnedAway(call.Tenant)
		c.countAsk(call.Tenant, ask.Region, err)
		call.Answer(nil, err)
		return
	}
	a.shapes, err = c.shapesOf(noWait, call.Tenant, ask)
	if err == nil {
		a.plan, err = c.planForPicks(noWait, a)
	}
	var issued *api.Challenge
	intricate := err == nil && a.shapes.intricate()
	if err == nil && !intricate {
		issued, err = c.issue(a)
	}
	if intricate || errors.Is(err, noWait.Err()) || errors.Is(err, errUnknownPreviousKey) {
		go call.AnswerApart(func(ctx context.Context) (any, error) {
			issued, err := c.issueApart(ctx, a)
			c.countAsk(call.Tenant, ask.Region, err)
			return issued, err
		})
		return
	}
	c.countAsk(call.Tenant, ask.Region, err)
	call.Answer(issued, err)
}

// admitCall reads a call into ask and admits it, unless its caller has left.
func (c *Coordinator) admitCall(call web.Call, ask *api.Ask) (*admitted, error) {
	if err := call.Context.Err(); err != nil {
		return nil, err
	}
	if err := call.Decode(ask); err != nil {
		return nil, err
	}
	if err := checkTenantsAsk(ask); err != nil {
		return nil, err
	}
	a, err := c.admit(call.Tenant, call.Tenant, ask)
	if err == nil {
		a.issuer.KeyHash = call.KeyHash[:min(len(call.KeyHash), keyHashDigits)]
	}
	return a, err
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

// admit takes room for an ask from an account's share. It comes before any work on the ask's regions, so that an ask
// which fails there has been paid for too.
func (c *Coordinator) admit(tenantName, account string, ask *api.Ask) (*admitted, error) {
	if err := web.NeedFresh(c.Catalog); err != nil {
		return nil, err
	}
	now, err := c.now()
	if err := cmp.Or(err, c.stepAside()); err != nil {
		return nil, err
	}
	snapshot := c.Catalog.Snapshot()
	tenant, ok := catalog.Tenants.Get(snapshot, tenantName)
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
	return &admitted{Ask: ask, tenant: tenantName, account: account, fresh: tenant.FreshSeconds, now: now, issuer: c.issuerAt(snapshot)}, nil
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
	if err := c.addExtras(&terms, a); err != nil {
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
	plan.applyLink(&terms, choices)
	priority, refusal := c.place(a, choices)
	if refusal.Refused() && a.slotMs == 0 && a.picked == nil && !terms.VerifiersDown {
		if others := c.pickWithRoom(a, ask, choices); others != nil {
			choices = others
			plan.applyLink(&terms, choices)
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
	made := challenge.New(terms)
	made.Issuer = a.issuer
	issued := c.present(made, plan, choices, priority)
	if ask.FreshSeconds != nil && *ask.FreshSeconds > int(terms.FreshSeconds) {
		issued.FreshSeconds = int(terms.FreshSeconds)
	}
	if len(ask.Regions) > 0 {
		issued.Region = ask.Region
	}
	return issued, nil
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

// present returns the challenge as the prover gets it: sealed, with a pass for each verifier.
func (c *Coordinator) present(issued challenge.Challenge, plan *plan, choices []choice, priority bool) *api.Challenge {
	targets, carry := make([]api.Target, len(choices)), c.mayCarry(&issued.Terms)
	sparingly := carry && c.shortage.lasts(time.Now(), c.limited)
	for i, choice := range choices {
		v := plan.candidates[choice.Index]
		choice.lease.Data, choice.lease.Count = issued.Data != nil, issued.Slot
		choice.lease.KeyForm, choice.lease.Carry, choice.lease.Sparingly = issued.KeyForm, carry, sparingly
		targets[i] = api.Target{
			ID: v.Listing.Verifier, UDP: v.udp, WebSocket: v.webSocket,
			Pass:         choice.lease.Pass(issued.ID, issued.SubjectKey, priority, choice.Needed, api.ChallengeLife),
			ExpectMicros: plan.expect(choice.Index, (*geo.Point)(issued.Hint)).Microseconds(),
			BoundMicros:  plan.bound(choice.Index).Microseconds(),
			Spare:        choice.Role == pick.Spare, NeededMicros: plan.neededOf(&choice).Microseconds(), Probes: choice.Role.Probes(),
		}
	}
	presented := &api.Challenge{
		ID: issued.ID.String(), Token: issued.Seal(c.Keys.Seal()), SubjectKey: issued.Key().String(),
		ExpiresAt: time.UnixMilli(issued.ExpiresMs()).UTC(), Verifiers: targets, PatienceMs: issued.Link.PatienceMs,
	}
	if !isServer(issued.Context) { // Anyone who has seen an agent's ask can repeat it.
		presented.ExpectAddress = issued.Expect
	}
	if issued.Data != nil {
		presented.Data = issued.Data.String()
	}
	return presented
}
