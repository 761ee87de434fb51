package coordinator

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"regioncheck/api"
	"regioncheck/internal/coordinator/admit"
)

var refusalDetails = map[admit.Cause]string{
	admit.SubjectLimit:    "this subject asks for challenges too often",
	admit.CoordinatorBusy: "this coordinator is full",
	admit.Stalled:         "this coordinator has stalled, or waits for the ledger",
	admit.LedgerBusy:      "the ledger is full",
	admit.VerifiersBusy:   "the verifiers around this region are full",
}

// refuse counts so many refused asks, and returns their answer.
func (c *Coordinator) refuse(refusal admit.Refusal, asks int) *api.Problem {
	c.metrics.refusals.WithLabelValues(string(refusal.Cause)).Add(float64(asks))
	code := api.CodeOverloaded
	if refusal.Cause == admit.SubjectLimit {
		code = api.CodeSubjectLimit
	}
	problem := api.RetryLater(code, refusal.RetryAfter, refusalDetails[refusal.Cause])
	problem.Everywhere = refusal.Cause == admit.LedgerBusy || refusal.Cause == admit.VerifiersBusy
	return problem
}

// exportAdmission registers the metrics of admission, and returns the one that counts refusals.
func exportAdmission(factory promauto.Factory, admission *admit.Controller) *prometheus.CounterVec {
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "regioncheck_coordinator_pressure", Help: "How near the cores or the ledger are to being limited, where 1 is limited.",
	}, func() float64 {
		return max(admission.Load(admit.CoordinatorBusy).Pressure, admission.Load(admit.LedgerBusy).Pressure)
	})
	for _, resource := range []admit.Cause{admit.CoordinatorBusy, admit.LedgerBusy, admit.VerifiersBusy} {
		gauge := func(name, help string, value func(admit.Load) float64) {
			factory.NewGaugeFunc(prometheus.GaugeOpts{
				Name: "regioncheck_admission_" + name, Help: help, ConstLabels: prometheus.Labels{"resource": string(resource)},
			}, func() float64 { return value(admission.Load(resource)) })
		}
		gauge("budget", "Asks a second that may be admitted, or 0 if there is no limit.", func(l admit.Load) float64 { return l.Budget })
		gauge("wait_seconds", "The least time that work has lately waited.", func(l admit.Load) float64 { return l.Wait.Seconds() })
		gauge("floor_seconds", "The part of that wait that is known to be no queue.", func(l admit.Load) float64 { return l.Floor.Seconds() })
	}
	refusals := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "regioncheck_refusals_total", Help: "Asks that admission refused, by cause.",
	}, []string{"cause"})
	for cause := range refusalDetails {
		refusals.WithLabelValues(string(cause))
	}
	return refusals
}
