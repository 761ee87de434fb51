package coordinator

import (
	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
)

// aimed returns the ask, with the hint that its device or its first look gives. The reports' signatures are not checked,
// since they steer only the pick, as any hint does.
func (c *Coordinator) aimed(a *admitted) (*api.Ask, error) {
	if a.Device != nil && a.Hint == nil {
		aimed := *a.Ask
		aimed.Hint = &a.Device.Position
		return &aimed, nil
	}
	if a.After == nil {
		return a.Ask, nil
	}
	first, err := challenge.Open(a.After.Token, c.Keys.SealKey)
	if err != nil {
		return nil, api.Refuse(api.CodeBadToken, "after: %v", err)
	}
	if first.Tenant != a.tenant || first.Region != a.Region || first.Key().String() != a.SubjectKey {
		return nil, api.Refuse(api.CodeBadToken, "after: the token is of another tenant, region or subject key")
	}
	rec, err := record.New(first, a.After.Reports)
	if err != nil {
		return nil, api.Refuse(api.CodeBadReport, "after: %v", err)
	}
	aimed := *a.Ask
	reports := a.plan.measurementsOf(rec)
	in := judge.Input{Region: a.plan.region, Speed: first.Speed, Policy: first.Policy, Expect: first.Expect, Valid: reports}
	if first.Hint == nil && judge.Undecided(in) {
		aimed.Hint = c.aim(a.plan, reports, a.Policy)
	}
	if aimed.Hint == nil {
		return nil, api.Refuse(api.CodeNoSecondLook, "a second look would not help: use the first verdict")
	}
	return &aimed, nil
}

// limitedAs is the name under which an ask counts against its subject's rate. A check with no hint asks twice, so second
// looks have an allowance of their own.
func limitedAs(ask *api.Ask) string {
	if ask.After != nil {
		return "\xff" + ask.Subject // No subject begins so, since that is not UTF-8.
	}
	return ask.Subject
}

// retryHint says where to aim a second look, if a decided case had no hint and other verifiers may confirm it.
func (c *Coordinator) retryHint(decided record.Case) *api.Point {
	terms, judgement := &decided.Record.Challenge, &decided.Record.Judgement
	if terms.Hint != nil || judgement.Outcome != api.Inconclusive || !judge.Locates(judgement.Reason) {
		return nil
	}
	shape, cached := c.Catalog.CachedShape(catalog.ShapeID(terms.RegionHash))
	if !cached {
		return nil
	}
	plan, err := c.planOf(terms.Tenant, shape)
	if err != nil {
		return nil
	}
	return c.aim(plan, plan.measurementsOf(decided.Record), terms.Policy)
}

// measurementsOf returns a record's round trips, but for those that are discarded or whose verifier has left the fleet.
func (f *fleet) measurementsOf(rec *record.Record) []judge.Measurement {
	reports := make([]judge.Measurement, 0, api.MaxVerifiers)
	for _, w := range rec.Measurements {
		report, valid := w.ValidReport()
		if i, listed := f.indexes[report.Verifier]; listed && valid {
			v := f.candidates[i]
			reports = append(reports, judge.Measurement{Metro: v.Metro, Position: geo.Point(v.Position), ErrorKm: v.ErrorKm, RTT: report.RTT, Addr: report.Addr})
		}
	}
	return reports
}

// aim returns the hint for a second look, or nil if one is unlikely to help.
func (c *Coordinator) aim(p *plan, reports []judge.Measurement, policy api.Policy) *api.Point {
	if hint, promising := c.sets.Aim(p.picker, reports, policy, p.load); promising {
		return (*api.Point)(&hint)
	}
	return nil
}
