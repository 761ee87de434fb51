package coordinator

import (
	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/wire"
)

// retryHint says where to aim a second look, if a decided case had no hint and other verifiers may confirm it.
func (c *Coordinator) retryHint(decided record.Case) *api.Point {
	terms, judgement := &decided.Record.Challenge, &decided.Record.Judgement
	if terms.Hint != nil || judgement.Outcome != api.Inconclusive || judgement.Within == nil {
		return nil
	}
	shape, cached := c.Catalog.CachedShape(catalog.ShapeID(terms.RegionHash))
	fleet, err := c.currentFleet()
	if !cached || err != nil {
		return nil
	}
	reports := make([]judge.Measurement, 0, api.MaxVerifiers)
	for i, w := range decided.Record.Measurements {
		if report, err := wire.ParseReport(w.Report); err == nil && w.Discard == "" {
			reports = append(reports, judge.Measurement{Position: geo.Point(decided.Verifiers[i].Position), RTT: report.RTT})
		}
	}
	plan := fleet.plan(shape)
	if hint, promising := plan.picker.Aim(reports, terms.Policy, plan.load); promising {
		return (*api.Point)(&hint)
	}
	return nil
}
