package report

import (
	"bytes"
	"maps"
	"math"
	"slices"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"regioncheck/internal/base/stages"
)

// StageCounts has a histogram of each stage's times.
type StageCounts map[stages.Stage]*Histogram

// Histogram has, for each upper bound in seconds, how many times were no longer. It also has their sum.
type Histogram struct {
	Buckets map[float64]float64
	Seconds float64
}

func parseMetrics(metrics []byte) (map[string]*dto.MetricFamily, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return parser.TextToMetricFamilies(bytes.NewReader(metrics))
}

// ReadStages takes the counts from a node's metrics.
func ReadStages(metrics []byte) (StageCounts, error) {
	families, err := parseMetrics(metrics)
	counts := StageCounts{}
	for _, m := range families[stages.Metric].GetMetric() {
		buckets := map[float64]float64{}
		for _, b := range m.GetHistogram().GetBucket() {
			buckets[b.GetUpperBound()] = float64(b.GetCumulativeCount())
		}
		counts[stages.Stage(m.GetLabel()[0].GetValue())] = &Histogram{buckets, m.GetHistogram().GetSampleSum()}
	}
	return counts, err
}

// Add adds other's counts, or with a sign of -1 takes them away.
func (s StageCounts) Add(other StageCounts, sign float64) {
	for stage, h := range other {
		if s[stage] == nil {
			s[stage] = &Histogram{Buckets: map[float64]float64{}}
		}
		s[stage].Seconds += sign * h.Seconds
		for bound, count := range h.Buckets {
			s[stage].Buckets[bound] += sign * count
		}
	}
}

// Negative reports whether more was taken away than there was, as after a node's restart.
func (s StageCounts) Negative() bool {
	for _, h := range s {
		if slices.Min(slices.Collect(maps.Values(h.Buckets))) < 0 {
			return true
		}
	}
	return false
}

// StageTime is a stage at the peak, by the nodes' own metrics. Its percentiles are interpolated within a bucket.
type StageTime struct {
	Stage stages.Stage `json:"stage"`
	P50   Ms           `json:"p50_ms"`
	P99   Ms           `json:"p99_ms"`
	Mean  Ms           `json:"mean_ms"`
}

// Times sums up each stage that happened.
func (s StageCounts) Times() (all []StageTime) {
	for _, stage := range stages.All {
		if h := s[stage]; h != nil && h.Buckets[endless] > 0 {
			all = append(all, StageTime{stage, quantile(h.Buckets, 0.5), quantile(h.Buckets, 0.99), Ms(1000 * h.Seconds / h.Buckets[endless])})
		}
	}
	return all
}

func quantile(buckets map[float64]float64, share float64) Ms {
	rank, low, below := share*buckets[endless], 0.0, 0.0
	for _, high := range slices.Sorted(maps.Keys(buckets)) {
		if count := buckets[high]; count >= rank {
			return Ms(1000 * (low + (high-low)*(rank-below)/(count-below)))
		}
		low, below = high, buckets[high]
	}
	return Ms(math.Inf(1))
}

func (r *Report) printStages(row printer) {
	if len(r.Stages) > 0 {
		row("\nStage in the nodes, at the peak\tp50 ms\tp99 ms\tmean ms")
	}
	for _, s := range r.Stages {
		row("%s\t%v\t%v\t%v", s.Stage, s.P50, s.P99, s.Mean)
	}
}
