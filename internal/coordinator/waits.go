package coordinator

import (
	"runtime"
	runtimemetrics "runtime/metrics"
	"slices"
	"time"
)

// fullWait is the mean wait for a core at which the coordinator counts as full. A check waits for
// one several times on its way through.
const fullWait = 10 * time.Millisecond

// longestWait is the most that one wait counts for, since one stall of the whole process is not
// overload. It is many times fullWait because hand-overs within a request skip the queue: on a
// full core, as few as one wait in ten is long.
const longestWait = 15 * fullWait

// coreWaits reads how long goroutines wait for a core. Unlike the share of CPU in use, this
// also rises when other programs take the machine.
type coreWaits struct {
	sample []runtimemetrics.Sample
	last   []uint64
}

func newCoreWaits() *coreWaits {
	p := &coreWaits{sample: []runtimemetrics.Sample{{Name: "/sched/latencies:seconds"}}}
	p.last = slices.Clone(p.histogram().Counts)
	return p
}

func (p *coreWaits) histogram() *runtimemetrics.Float64Histogram {
	runtimemetrics.Read(p.sample)
	return p.sample[0].Value.Float64Histogram()
}

// read returns the load since the last call, where 1 is full.
func (p *coreWaits) read() float64 { return p.advanceTo(p.histogram()) }

func (p *coreWaits) advanceTo(histogram *runtimemetrics.Float64Histogram) float64 {
	var waits, seconds float64
	for i, count := range histogram.Counts {
		n := float64(count - p.last[i])
		waits += n
		seconds += n * min(max(histogram.Buckets[i], 0), longestWait.Seconds())
	}
	copy(p.last, histogram.Counts)
	return seconds / max(waits, 1) / fullWait.Seconds()
}

// crowded reports whether so many goroutines wait for a core that the process can have none to spare.
func crowded() bool {
	const perCore = 16
	sample := []runtimemetrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	runtimemetrics.Read(sample)
	return sample[0].Value.Uint64() >= uint64(perCore*runtime.GOMAXPROCS(0))
}
