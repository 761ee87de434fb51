package probe

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

// waitEdges include the limits of the alerts, so that those need no interpolation.
var waitEdges = []float64{.001, .002, .005, .01, .015, .02, .03, .04, .05, .06, .08, .1, .125, .15, .2, .3, .5, .75, 1, 2}

// logEvery keeps an outage from filling the log.
const logEvery = 10 * time.Second

// Watch makes so many checks a second until ctx ends, and keeps their metrics.
func (c *Checker) Watch(ctx context.Context, perSecond float64, registerer prometheus.Registerer, log *slog.Logger) {
	factory := promauto.With(registerer)
	checks := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "regioncheck_probe_checks_total", Help: "Whole checks that the prober has made. Every result but ok is a miss.",
	}, []string{"region", "result"})
	verdicts := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "regioncheck_probe_verdicts_total", Help: "Verdicts that the prober has been given.",
	}, []string{"region", "outcome"})
	waits := factory.NewHistogram(prometheus.HistogramOpts{
		Name: "regioncheck_probe_wait_seconds", Help: "Time from when a check was due until its verdict. A check with none counts above every edge.", Buckets: waitEdges,
	})
	phaseTimes := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "regioncheck_probe_phase_seconds", Help: "Time that the checks which got a verdict spent in each phase.", Buckets: waitEdges,
	}, []string{"phase"})
	for _, region := range c.Regions {
		for _, ending := range endings { // Prometheus would not count a series' first miss.
			checks.WithLabelValues(region, string(ending))
		}
	}
	complain := rate.Sometimes{Interval: logEvery}
	c.offer(ctx, ctx, time.Now(), steadily(perSecond), func(r result) {
		checks.WithLabelValues(r.region, string(r.ending)).Inc()
		if r.ending != OK {
			complain.Do(func() {
				log.Warn("a check was missed", "region", r.region, "result", r.ending, "wait", r.wait.String(), "error", r.err)
			})
		}
		if r.err != nil {
			waits.Observe(giveUpAfter.Seconds())
			return
		}
		verdicts.WithLabelValues(r.region, string(r.outcome)).Inc()
		waits.Observe(r.wait.Seconds())
		for p, took := range r.took {
			phaseTimes.WithLabelValues(Phase(p).String()).Observe(took.Seconds())
		}
	})
}
