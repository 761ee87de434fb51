package coordinator

import (
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"regioncheck/api"
	"regioncheck/internal/base/stages"
	"regioncheck/internal/coordinator/admit"
	"regioncheck/internal/coordinator/tally"
	"regioncheck/internal/protocol/record"
)

type metrics struct {
	refusals    *prometheus.CounterVec
	asks        *prometheus.CounterVec
	submissions *prometheus.CounterVec
	verdicts    *prometheus.CounterVec
	discards    *prometheus.CounterVec
	avoided     *prometheus.CounterVec
	// Prometheus sees no rise in a series' first value. So the error budget has counters that exist from the start.
	missedAsks, missedSubmissions prometheus.Counter

	wait   prometheus.Histogram
	stages stages.Timer
	tally  *tally.Tally
}

func newMetrics(registerer prometheus.Registerer, admission *admit.Controller) *metrics {
	factory := promauto.With(registerer)
	counter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: "regioncheck_" + name, Help: help}, labels)
	}
	missed := counter("missed_total", "Asks and submissions that got overloaded, no_coverage or unavailable.", "call")
	return &metrics{
		missedAsks: missed.WithLabelValues("ask"), missedSubmissions: missed.WithLabelValues("submission"),

		refusals: exportAdmission(factory, admission),
		stages:   stages.New(registerer),
		tally:    tally.New(),
		asks:     counter("asks_total", "Requests for a challenge, by ok or the problem's code.", "tenant", "region", "result"),
		submissions: counter("submissions_total",
			"Submissions, repeats included, by ok or the problem's code.", "result"),
		verdicts: counter("verdicts_total",
			"Verdicts saved. Over all coordinators, asks that were ok less these are the abandoned challenges.",
			"tenant", "region", "outcome", "reason", "waived"),
		discards: counter("discards_total", "Picked verifiers that did not count in a saved verdict.", "reason"),
		avoided:  counter("verifier_avoided_total", "Times that challenges began to avoid a verifier that was up.", "verifier", "cause"),
		wait: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "regioncheck_submission_seconds", Help: "Time from a submission to its answer.",
			Buckets: waitBuckets(),
		}),
	}
}

// waitBuckets double from 0.5 ms to 2.048 s. A quantile is only as fine as its bucket, so each doubling from 4 ms on is cut into
// eighths. The alerts need the edges at 0.1 and 1.024.
func waitBuckets() []float64 {
	edges := []float64{0.0005, 0.001, 0.002, 0.004, 0.1}
	for fromMicros := 4000; fromMicros < 2_048_000; fromMicros *= 2 {
		for eighth := 1; eighth <= 8; eighth++ {
			edges = append(edges, float64(fromMicros+eighth*fromMicros/8)/1e6)
		}
	}
	slices.Sort(edges)
	return edges
}

// Counts returns the counts of checks, and the histogram of submissions' waits in seconds, for the console.
func (c *Coordinator) Counts() (checks *tally.Tally, waits prometheus.Metric) {
	return c.metrics.tally, c.metrics.wait
}

func (m *metrics) countAsks(tenant, region string, err error, count int) {
	result := resultOf(err)
	if result == string(api.CodeNoSecondLook) { // That is the usual answer, and no failure.
		return
	}
	if err != nil {
		m.tally.Add(tally.Key{Tenant: tenant, Region: region, Outcome: tally.Refused, Reason: result}, count)
	}
	if isMiss(result) {
		m.missedAsks.Add(float64(count))
	}
	tenant, region = m.tally.Labels(tenant, region)
	m.asks.WithLabelValues(tenant, region, result).Add(float64(count))
}

// countUnreadAsks is for those that were refused before their region was known.
func (m *metrics) countUnreadAsks(tenant string, err error, count int) {
	m.countAsks(tenant, "", err, count)
}

func (m *metrics) countUnreadSubmissions(_ string, err error, count int) {
	result := resultOf(err)
	if isMiss(result) {
		m.missedSubmissions.Add(float64(count))
	}
	m.submissions.WithLabelValues(result).Add(float64(count))
}

func (m *metrics) countSubmission(wait time.Duration, err error) {
	m.countUnreadSubmissions("", err, 1)
	m.wait.Observe(wait.Seconds())
}

func (m *metrics) countVerdict(rec *record.Record) {
	terms := &rec.Challenge
	key := tally.Key{Tenant: terms.Tenant, Region: terms.Region, Outcome: string(rec.Judgement.Outcome), Reason: string(rec.Judgement.Reason)}
	waivers := api.JoinWaivers(terms.Policy.Waived())
	tenant, region := m.tally.Labels(terms.Tenant, terms.Region)
	m.verdicts.WithLabelValues(tenant, region, key.Outcome, key.Reason, waivers).Inc()
	if rec.Judgement.Outcome == api.Confirmed && waivers != "" {
		key.Outcome = tally.Waived
	}
	m.tally.Add(key, 1)
	for _, w := range rec.Measurements {
		if w.Discard != "" && w.Discard != api.DiscardNotCalled {
			m.discards.WithLabelValues(string(w.Discard)).Inc()
		}
	}
}

// isMiss reports whether a result is the service's failure, and not the caller's.
func isMiss(result string) bool {
	code := api.Code(result)
	return code == api.CodeOverloaded || code == api.CodeNoCoverage || code == api.CodeUnavailable
}

func resultOf(err error) string {
	if err == nil {
		return "ok"
	}
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		return string(problem.Code)
	}
	return string(api.CodeUnavailable)
}
