// Package stages times the stages of a check inside a node, as one Prometheus histogram.
package stages

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metric is the histogram's name.
const Metric = "regioncheck_stage_seconds"

// A Stage is a part of a check's time in one node.
type Stage string

// The stages, in a coordinator and then in a replica.
const (
	Ask    Stage = "ask"    // from reading an ask to sending its challenge
	Queue  Stage = "queue"  // a submission's wait for a core
	Open   Stage = "open"   // decoding it, opening its token, and finding what the judge needs
	Judge  Stage = "judge"  // waiting for a core, checking the reports' signatures and judging, while the roll call is out
	Call   Stage = "call"   // the rest of the wait for a sign of life from the verifiers that reported, and then for a core
	Save   Stage = "save"   // from sending records to the ledger until its answer
	Sign   Stage = "sign"   // signing and sending verdicts
	Gather Stage = "gather" // the leader's wait for other saves
	Commit Stage = "commit" // from proposing an entry until it is applied
	Quorum Stage = "quorum" // the first part of that: until a majority has the entry
	Attest Stage = "attest" // a reply's wait until a majority has noted its commit
	Sync   Stage = "sync"   // writing and syncing entries, in any replica
	Apply  Stage = "apply"  // applying entries, in any replica
)

// All lists the stages in the order that a check meets them.
var All = []Stage{Ask, Queue, Open, Judge, Call, Save, Gather, Commit, Quorum, Sync, Apply, Attest, Sign}

// Timer is safe for concurrent use.
type Timer struct{ histogram *prometheus.HistogramVec }

// New registers the histogram.
func New(registerer prometheus.Registerer) Timer {
	return Timer{promauto.With(registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name: Metric, Help: "Time that a check spends in each stage. Sync, apply and attest count once for each batch.",
		Buckets: prometheus.ExponentialBuckets(0.000125, math.Sqrt2, 27),
	}, []string{"stage"})}
}

// Done notes that so many checks have just ended a stage. It returns the time, at which their next stage begins.
func (t Timer) Done(stage Stage, began time.Time, checks int) time.Time {
	now, observer := time.Now(), t.histogram.WithLabelValues(string(stage))
	for range checks {
		observer.Observe(now.Sub(began).Seconds())
	}
	return now
}
