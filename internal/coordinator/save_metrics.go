package coordinator

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"regioncheck/internal/ledger"
)

// ExportSaves registers the metrics of a coordinator's way to the ledger.
func ExportSaves(registerer prometheus.Registerer, stats func() ledger.SaveStats) {
	const prefix = "regioncheck_coordinator_saves_"
	factory := promauto.With(registerer)
	counter := func(result string, value func() uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: prefix + "total", Help: "Saves that have ended. A repeated one found that its challenge had a verdict.",
			ConstLabels: prometheus.Labels{"result": result},
		}, func() float64 { return float64(value()) })
	}
	counter("first", func() uint64 { return stats().First })
	counter("repeated", func() uint64 { return stats().Repeated })
	counter("failed", func() uint64 { return stats().Failed })
	gauge := func(name, help string, value func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, value)
	}
	gauge("waiting", "Saves that have yet to be sent to the ledger.", func() float64 { return float64(stats().Waiting) })
	gauge("backlog_seconds", "How long the oldest of those has waited.", func() float64 { return stats().Backlog.Seconds() })
	gauge("open_bytes", "Size of the saves that are sent and unanswered.", func() float64 { return float64(stats().OpenBytes) })
	gauge("window_bytes", "The most that may be.", func() float64 { return float64(stats().WindowBytes) })
	gauge("round_trip_seconds", "Mean time from sending a save to its answer, of late.", func() float64 { return stats().RoundTrip.Seconds() })
}
