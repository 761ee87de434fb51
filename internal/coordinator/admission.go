package coordinator

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"regioncheck/api"
	"regioncheck/internal/base/cpu"
	"regioncheck/internal/base/credit"
	"regioncheck/internal/base/meter"
	"regioncheck/internal/coordinator/admit"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/geo"
)

var refusalDetails = map[admit.Cause]string{
	admit.SubjectLimit:    "this subject asks for challenges too often",
	admit.CoordinatorBusy: "this coordinator is full",
	admit.Backlog:         "this coordinator's saves wait for the ledger",
	admit.Stalled:         "this coordinator has stalled, or waits for the ledger",
	admit.LedgerBusy:      "the ledger is full",
	admit.VerifiersBusy:   "the verifiers around this region are full",
}

// checkCost is the work of a whole check, in asks: its ask, and its submission's four stages.
const checkCost = 1 + opening + judging + 1 + 1

func (c *Coordinator) newAdmission() *admit.Controller {
	began, busy := time.Now(), new(cpu.Gauge)
	return admit.New(admit.Config{
		Now: func() time.Duration { return time.Since(began) },
		Cores: func() meter.Reading {
			r := c.queue.Reading()
			r.Busy = busy.Read()
			return r
		},
		CheckCost:  checkCost,
		Ledger:     c.Ledger.Load,
		Leader:     c.Ledger,
		RepeatRate: float64(repeatRate()),
	})
}

// place takes room on the verifiers that the prover will call.
func (c *Coordinator) place(a *admitted, choices []choice) (priority bool, refusal admit.Refusal) {
	// Each report counts for a server, and no bettor waits, so a server calls its spares too.
	server := a.Data != "" || isServer(a.Context)
	called := make([]roster.Verifier, 0, len(choices))
	for i := range choices {
		if server {
			choices[i].Role = pick.Unknown
		}
		if choices[i].Role != pick.Spare {
			called = append(called, a.plan.candidates[choices[i].Index].member)
		}
	}
	return admit.Place(c.admission, a.account, called)
}

// vainPicks is how many searches a second a region may make in vain for verifiers that have room. Refusing must stay cheap.
const vainPicks = 100

// pickWithRoom returns a set that would confirm as well as one that has a full verifier, or nil.
func (c *Coordinator) pickWithRoom(a *admitted, ask *api.Ask, full []choice) []choice {
	plan := a.plan
	if plan.vain.Tokens() < 1 {
		return nil
	}
	given := make([]pick.Choice, len(full))
	for i := range full {
		given[i] = full[i].Choice
	}
	hasRoom := func(i int) bool { return c.admission.HasRoom(a.account, plan.candidates[i].member) }
	picked := plan.picker.Instead(given, (*geo.Point)(ask.Hint), ask.Policy, plan.load, hasRoom)
	if picked == nil {
		plan.vain.Allow()
		return nil
	}
	choices, _ := plan.lease(picked) // If one has just gone down, the ask is refused.
	return choices
}

// refuse counts so many refused asks, and returns their answer.
func (c *Coordinator) refuse(refusal admit.Refusal, asks int) *api.Problem {
	c.metrics.refusals.WithLabelValues(string(refusal.Cause)).Add(float64(asks))
	code := api.CodeOverloaded
	if refusal.Cause == admit.SubjectLimit {
		code = api.CodeSubjectLimit
	}
	problem := api.RetryLater(code, refusal.RetryAfter, refusalDetails[refusal.Cause])
	problem.Everywhere = refusal.Cause == admit.LedgerBusy && !c.Ledger.Hindered() || refusal.Cause == admit.VerifiersBusy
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
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "regioncheck_admission_ledger_capacity", Help: "Saves a second that the ledger is known to serve, for all coordinators.",
	}, func() float64 { return admission.Load(admit.LedgerBusy).Capacity })
	for _, resource := range []admit.Cause{admit.CoordinatorBusy, admit.LedgerBusy} {
		for rule := credit.NoLimit + 1; rule < credit.Rules; rule++ {
			factory.NewGaugeFunc(prometheus.GaugeOpts{
				Name: "regioncheck_admission_rule", Help: "1 for the rule that began the present limit.",
				ConstLabels: prometheus.Labels{"resource": string(resource), "rule": rule.String()},
			}, func() float64 {
				if admission.Load(resource).Rule == rule {
					return 1
				}
				return 0
			})
		}
	}
	refusals := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "regioncheck_refusals_total", Help: "Asks that admission refused, by cause.",
	}, []string{"cause"})
	for cause := range refusalDetails {
		refusals.WithLabelValues(string(cause))
	}
	return refusals
}
