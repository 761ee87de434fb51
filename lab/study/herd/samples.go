package herd

// This file reads the replicas' own metrics, each from its own host, and works out where entries wait and who is behind.

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"regioncheck/internal/base/sleep"
)

// A follower that is farBehind would hold saves up if it were needed.
const farBehind = 250 * time.Millisecond

// The series that a sample keeps, without the prefix that all share.
const (
	seriesLeader      = "ledger_leader"
	seriesVerdicts    = "ledger_verdicts"
	seriesTurn        = "ledger_turn_seconds_total"
	seriesRepeatBytes = "ledger_logged_repeat_bytes_total"
	seriesRepeats     = `ledger_saves_total{result="repeated"}`
)

func stageSum(stage string) string   { return `stage_seconds_sum{stage="` + stage + `"}` }
func stageCount(stage string) string { return `stage_seconds_count{stage="` + stage + `"}` }

// figures are values by their series. One that a release lacks is absent.
type figures map[string]float64

// get returns NaN for a series that is absent.
func (f figures) get(series string) float64 {
	if value, ok := f[series]; ok {
		return value
	}
	return math.NaN()
}

func (f figures) meanMs(stage string) float64 {
	return 1000 * f.get(stageSum(stage)) / f.get(stageCount(stage))
}

// A sample is a replica's metrics at a time of the load.
type sample struct {
	At      time.Duration
	Figures figures
}

func readFigures(metrics []byte) figures {
	f := figures{}
	for line := range strings.Lines(string(metrics)) {
		series, text, _ := strings.Cut(strings.TrimPrefix(line, "regioncheck_"), " ")
		wanted := slices.Contains([]string{seriesLeader, seriesVerdicts, seriesTurn, seriesRepeatBytes, seriesRepeats}, series)
		if wanted || strings.HasPrefix(series, "stage_seconds_sum") || strings.HasPrefix(series, "stage_seconds_count") {
			f[series], _ = strconv.ParseFloat(strings.TrimSpace(text), 64) // The replica's library wrote it.
		}
	}
	return f
}

// sampleReplica reads a replica's metrics for as long as the load lasts. One that is down or paused gives no samples.
func (h *host) sampleReplica(ctx context.Context, start time.Time, name string) (samples []sample) {
	for at := time.Duration(0); at <= h.length() && sleep.Until(ctx, start.Add(at)) == nil; at = time.Since(start).Truncate(lookEvery) + lookEvery {
		asked := time.Since(start)
		limited, cancel := context.WithTimeout(ctx, 2*lookEvery)
		if metrics, err := h.cluster.Ops(limited, name, "/metrics"); err == nil {
			samples = append(samples, sample{At: (asked + time.Since(start)) / 2, Figures: readFigures(metrics)})
		}
		cancel()
	}
	return samples
}

// seconds is the series that leadersGrowth adds, for the time that its figures cover.
const seconds = "seconds"

// leadersGrowth adds up how the counters of whichever replica led grew in a phase.
func leadersGrowth(replicas map[string][]sample, p phase) figures {
	sum := figures{}
	for _, samples := range replicas {
		for i := 1; i < len(samples); i++ {
			from, to := samples[i-1], samples[i]
			restarted := to.Figures[stageCount("apply")] < from.Figures[stageCount("apply")]
			if !p.has((from.At+to.At)/2) || restarted || to.Figures[seriesLeader] == 0 {
				continue
			}
			sum[seconds] += (to.At - from.At).Seconds()
			for series, value := range to.Figures {
				sum[series] += value - from.Figures[series]
			}
		}
	}
	return sum
}

// A lag is how long ago some replica first had a verdict that this one lacked at a time.
type lag struct{ at, behind time.Duration }

// lags returns each replica's lag at each of its samples. Between two samples, verdicts are taken to have come evenly.
func lags(replicas map[string][]sample) map[string][]lag {
	all := map[string][]lag{}
	for name, samples := range replicas {
		for _, s := range samples {
			first := s.At
			for _, other := range replicas {
				first = min(first, passed(other, s.Figures[seriesVerdicts]))
			}
			all[name] = append(all[name], lag{s.At, s.At - first})
		}
	}
	return all
}

// passed returns when a replica first had more than so many verdicts. Across a gap in its samples it takes the gap's end.
func passed(samples []sample, verdicts float64) time.Duration {
	i := slices.IndexFunc(samples, func(s sample) bool { return s.Figures[seriesVerdicts] > verdicts })
	if i < 0 {
		return math.MaxInt64
	}
	to := samples[i]
	if i == 0 || to.At-samples[i-1].At > 3*lookEvery {
		return to.At
	}
	from := samples[i-1]
	had, has := from.Figures[seriesVerdicts], to.Figures[seriesVerdicts]
	if had == verdicts { // The ledger may have stood still for most of that time.
		return to.At
	}
	return from.At + time.Duration(float64(to.At-from.At)*(verdicts-had)/(has-had))
}

// worstLagMs is NaN for a replica that gave no sample in the phase.
func worstLagMs(lags []lag, p phase) float64 {
	lags = slices.DeleteFunc(slices.Clone(lags), func(l lag) bool { return !p.has(l.at) })
	if len(lags) == 0 {
		return math.NaN()
	}
	return 1000 * slices.MaxFunc(lags, func(a, b lag) int { return cmp.Compare(a.behind, b.behind) }).behind.Seconds()
}

// longestFarBehind is the longest time in a phase for which one replica stayed far behind. Each sample stands for the time since the last.
func longestFarBehind(replicas map[string][]lag, p phase) (longest time.Duration) {
	for _, lags := range replicas {
		since := time.Duration(p.from) * time.Second
		for _, l := range lags {
			switch {
			case !p.has(l.at):
			case l.behind > farBehind:
				longest = max(longest, l.at-since)
			default:
				since = l.at
			}
		}
	}
	return longest
}
