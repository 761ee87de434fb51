package admin

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
)

var (
	verifiersMetric = prometheus.NewDesc("regioncheck_verifiers",
		"Verifiers as this coordinator sees them: in_service, draining, down, unreachable, probation or set_aside.", []string{"state"}, nil)
	routeMetric = prometheus.NewDesc("regioncheck_verifier_route_failing",
		"1 for each route on which this coordinator, as a prover, cannot use a verifier.", []string{"verifier", "route", "cause"}, nil)
	surroundedMetric = prometheus.NewDesc("regioncheck_region_surrounded",
		"1 if the verifiers in service surround the region. If not, nobody can be confirmed there.", []string{"region"}, nil)
	anchoredMetric = prometheus.NewDesc("regioncheck_region_anchored",
		"0 if no verifier in service is inside the region. Then nobody can be confirmed there without a waiver.", []string{"region"}, nil)
)

// statusMetrics exports what status says of verifiers and regions.
type statusMetrics struct{ *service }

func (statusMetrics) Describe(descriptions chan<- *prometheus.Desc) {
	for _, d := range []*prometheus.Desc{verifiersMetric, routeMetric, surroundedMetric, anchoredMetric} {
		descriptions <- d
	}
}

// Collect gives nothing while the coordinator has not heard from the fleet, since all would seem to be down.
func (s statusMetrics) Collect(metrics chan<- prometheus.Metric) {
	if !s.Roster.Ready() {
		return
	}
	gauge := func(d *prometheus.Desc, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, value, labels...)
	}
	snapshot := s.Catalog.Snapshot()
	v := &view{snapshot: snapshot, Status: api.Status{Verifiers: s.verifierStatuses(snapshot)}}
	states := map[string]float64{"in_service": 0}
	for _, verifier := range v.Verifiers {
		states[stateOf(verifier)]++
		for _, problem := range verifier.Problems {
			gauge(routeMetric, 1, verifier.Name, problem.Route, string(problem.Cause))
		}
	}
	for state, count := range states {
		gauge(verifiersMetric, count, state)
	}
	var err error
	if v.regions, err = centres(snapshot); err != nil {
		metrics <- prometheus.NewInvalidMetric(surroundedMetric, err)
	}
	for d, lacking := range map[*prometheus.Desc][]string{
		surroundedMetric: v.unsurrounded(nil), anchoredMetric: v.unanchored(findAnchors(context.Background(), snapshot), nil),
	} {
		for _, region := range v.regions {
			if len(lacking) > 0 && lacking[0] == region.name { // They are in the same order.
				lacking = lacking[1:]
				gauge(d, 0, region.name)
			} else {
				gauge(d, 1, region.name)
			}
		}
	}
}

func stateOf(v api.VerifierStatus) string {
	switch {
	case v.InService:
		return "in_service"
	case v.Draining:
		return "draining"
	case !v.Up:
		return "down"
	case v.Standing == string(catalog.Active):
		return "unreachable"
	}
	return v.Standing
}
