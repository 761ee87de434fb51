package admin

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"regioncheck/internal/coordinator/standing"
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
	v, err := s.lookAtVerifiers(s.Catalog.Snapshot())
	if err != nil {
		metrics <- prometheus.NewInvalidMetric(surroundedMetric, err)
	}
	states := map[standing.State]float64{standing.InService: 0}
	for i, verifier := range v.Verifiers {
		states[v.states[i]]++
		for _, problem := range verifier.Problems {
			gauge(routeMetric, 1, verifier.Name, problem.Route, string(problem.Cause))
		}
	}
	for state, count := range states {
		gauge(verifiersMetric, count, string(state))
	}
	for d, find := range map[*prometheus.Desc]gap{
		surroundedMetric: (*view).unsurrounded, anchoredMetric: unanchoredBy(findAnchors(context.Background(), v.snapshot)),
	} {
		lacking, _ := v.uncovered(find)
		for _, region := range v.regions {
			if lacking[region.name] {
				gauge(d, 0, region.name)
			} else {
				gauge(d, 1, region.name)
			}
		}
	}
}
