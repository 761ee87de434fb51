package cpu

// Whenever a goroutine becomes ready, Go's scheduler wakes an idle core to look for it. So a process that needs one core
// of many keeps waking the others, and does its work in their cold caches. journal/coordinator-roofline.md has the cost.

import (
	"context"
	"math"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// leastCores keeps one long piece of work from holding up all else.
	leastCores = 2
	// fullness is the most of its cores that the process may use before it takes another.
	fullness = 0.65
	// It looks every fitEvery, and gives up a core that it has not needed for keepFor.
	fitEvery, keepFor = 25 * time.Millisecond, time.Second
	// Goroutines lack cores if over one in longShare waits for longWait. Use alone would show that late, or on a crowded host never.
	longWait, longShare = 4 * time.Millisecond, 20
)

var allowed atomic.Int64 // 0 unless Fit is running

// Cores is how many cores the process may use. Size work by this, since Fit moves GOMAXPROCS.
func Cores() int {
	if cores := allowed.Load(); cores > 0 {
		return int(cores)
	}
	return runtime.GOMAXPROCS(0)
}

// Fit keeps the process to as few of its cores as its load needs, until ctx ends. Only the owner of the process may call it.
func Fit(ctx context.Context) {
	all := Cores()
	if all <= leastCores {
		return
	}
	allowed.Store(int64(all))
	defer allowed.Store(0)
	defer runtime.GOMAXPROCS(all)
	f, waits := fitter{all: all, cores: all, since: time.Now()}, newWaits()
	for ticks := time.Tick(fitEvery); ctx.Err() == nil; <-ticks {
		if before := f.cores; f.look(time.Now(), Used(), waits.wereLong()) != before {
			runtime.GOMAXPROCS(f.cores)
		}
	}
}

// A fitter decides how many cores to use.
type fitter struct {
	all, cores int
	gauge      Gauge
	// The most that was needed since the cores last changed or were all needed, and when that was.
	needed int
	since  time.Time
}

func (f *fitter) look(now time.Time, used time.Duration, waited bool) (cores int) {
	f.gauge.note(now, used, f.all)
	need := max(leastCores, int(math.Ceil(f.gauge.share*float64(f.all)/fullness)))
	if waited {
		need = max(need, 2*f.cores)
	}
	f.needed = min(max(f.needed, need), f.all)
	if f.needed >= f.cores || now.Sub(f.since) >= keepFor {
		f.cores, f.needed, f.since = f.needed, 0, now
	}
	return f.cores
}

// waits follows how long goroutines that were ready have waited for a core. The runtime samples that.
type waits struct {
	sample    []metrics.Sample
	all, long uint64
}

func newWaits() *waits { return &waits{sample: []metrics.Sample{{Name: "/sched/latencies:seconds"}}} }

// wereLong is about the time since it was last called.
func (w *waits) wereLong() bool {
	metrics.Read(w.sample)
	histogram, before := w.sample[0].Value.Float64Histogram(), *w
	w.all, w.long = 0, 0
	for i, count := range histogram.Counts {
		if w.all += count; histogram.Buckets[i] >= longWait.Seconds() {
			w.long += count
		}
	}
	return (w.long-before.long)*longShare > w.all-before.all
}
