package coordinator

import (
	"cmp"
	"context"

	"regioncheck/api"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/geo"
)

// answerPreparations names the verifiers that asks would get now. That waits for a core as an ask does, but takes no room on
// verifiers or in the ledger.
func (c *Coordinator) answerPreparations(calls []web.Call) {
	for _, call := range calls {
		call.Guard(func() { c.answerPreparation(call) })
	}
	web.Flush(calls)
}

// answerPreparation takes its room first, so that one which fails has been paid for too.
func (c *Coordinator) answerPreparation(call web.Call) {
	if refusal := c.admission.Work(call.Tenant); refusal.Refused() {
		call.Answer(nil, c.refuse(refusal, 1))
		return
	}
	var request api.PreparationRequest
	err := call.Decode(&request)
	// It has no subject, so anything stands in for one.
	ask := &api.Ask{Region: request.Region, Hint: request.Hint, Policy: request.Policy, Subject: "-", SubjectKey: "-"}
	if err := cmp.Or(call.Context.Err(), err, checkAsk(ask), web.NeedFresh(c.Catalog)); err != nil {
		call.Answer(nil, err)
		return
	}
	a := &admitted{Ask: ask, tenant: call.Tenant, account: call.Tenant}
	if c.planToPrepare(noWait, a) == nil && !a.shapes.intricate() {
		call.Answer(c.likely(a.plan, ask))
		return
	}
	go call.AnswerApart(func(ctx context.Context) (any, error) { return c.likelyApart(ctx, a) })
}

// planToPrepare gives a preparation its border and its plan. Zones play no part in picks.
func (c *Coordinator) planToPrepare(ctx context.Context, a *admitted) (err error) {
	a.shapes.border, err = c.borderOf(ctx, a.tenant, a.Region)
	if err == nil {
		a.plan, err = c.planForPicks(ctx, a)
	}
	return err
}

func (c *Coordinator) likelyApart(ctx context.Context, a *admitted) (prepared *api.Preparation, err error) {
	if err := c.planToPrepare(ctx, a); err != nil {
		return nil, err
	}
	refusal := c.onCore(ctx, turnWait, a.account, a.shapes, func() {
		a.plan, err = c.planOf(a.tenant, a.shapes.border) // The tenant's countries may have changed during the wait.
		if err == nil {
			prepared, err = c.likely(a.plan, a.Ask)
		}
	})
	return prepared, cmp.Or(refusal, err)
}

func (c *Coordinator) likely(plan *plan, ask *api.Ask) (*api.Preparation, error) {
	choices, _, err := c.pick(plan, ask)
	if err != nil {
		return nil, err
	}
	prepared := &api.Preparation{Verifiers: make([]api.Likely, 0, len(choices)), IdleMs: api.IdleLife.Milliseconds()}
	for _, choice := range choices {
		if v := plan.candidates[choice.Index]; v.webSocket != "" {
			prepared.Verifiers = append(prepared.Verifiers, api.Likely{
				ID: v.Listing.Verifier, WebSocket: v.webSocket, Spare: choice.Role == pick.Spare,
				ExpectMicros: plan.expect(choice.Index, (*geo.Point)(ask.Hint)).Microseconds(),
			})
		}
	}
	return prepared, nil
}

// indexesOf returns the candidates with those names, and passes over the unknown.
func (f *fleet) indexesOf(names []string) (indexes []int) {
	for _, name := range names {
		if i, known := f.indexes[name]; known {
			indexes = append(indexes, i)
		}
	}
	return indexes
}
