package coordinator

import (
	"fmt"
	"os"
	"runtime"
	runtimemetrics "runtime/metrics"
	"slices"
	"sync"
	"syscall"
	"time"
)

// candidates takes every reading under trial. $READING chooses the one that steers, and $READINGS is a file for all.
type candidates struct {
	waits *processorLoad
	log   *os.File
	began time.Time
	at    time.Time
	cpu   time.Duration

	mu                 sync.Mutex
	timer, yield, pipe []float64 // ms
	runnable           []float64
}

func newCandidates() *candidates {
	c := &candidates{waits: newProcessorLoad(), began: time.Now()}
	c.log, _ = os.Create(os.Getenv("READINGS"))
	note := func(to *[]float64, v float64) {
		c.mu.Lock()
		*to = append(*to, v)
		c.mu.Unlock()
	}
	ms := func(t time.Time) float64 { return time.Since(t).Seconds() * 1000 }
	go func() {
		sample := []runtimemetrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
		for {
			due := time.Now().Add(10 * time.Millisecond)
			time.Sleep(time.Until(due))
			note(&c.timer, ms(due))
			runtimemetrics.Read(sample)
			note(&c.runnable, float64(sample[0].Value.Uint64()))
			runtime.Gosched()
			note(&c.yield, ms(due))
		}
	}()
	r, w, _ := os.Pipe()
	go func() {
		for b := make([]byte, 1); ; {
			due := time.Now().Add(10 * time.Millisecond)
			time.AfterFunc(time.Until(due), func() { _, _ = w.Write([]byte{0}) })
			_, _ = r.Read(b)
			note(&c.pipe, ms(due))
		}
	}()
	return c
}

func (c *candidates) read() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(0, &usage)
	now, cpu := time.Now(), time.Duration(usage.Utime.Nano()+usage.Stime.Nano())
	share := float64(cpu-c.cpu) / float64(now.Sub(c.at)) / float64(runtime.GOMAXPROCS(0))
	c.at, c.cpu = now, cpu
	c.mu.Lock()
	defer c.mu.Unlock()
	take := func(from *[]float64) (mean, least float64) {
		if len(*from) == 0 {
			return 100, 100
		}
		for _, v := range *from {
			mean += v / float64(len(*from))
		}
		least, *from = slices.Min(*from), nil
		return mean, least
	}
	timer, _ := take(&c.timer)
	yield, leastYield := take(&c.yield)
	pipe, leastPipe := take(&c.pipe)
	runnable, _ := take(&c.runnable)
	waits := c.waits.read()
	fmt.Fprintf(c.log, "%5.2f waits %5.2f share %4.2f runnable %5.0f timer %5.1f yield %5.1f/%5.1f pipe %5.1f/%5.1f\n",
		now.Sub(c.began).Seconds(), waits, share, runnable, timer, yield, leastYield, pipe, leastPipe)
	return map[string]float64{
		"waits": waits, "share": share, "runnable": runnable / 20, "timer": timer / 5, "yield": yield / 10, "pipe": pipe / 10,
		"share+yield": share + yield/100, "share+pipe": share + pipe/100,
	}[os.Getenv("READING")]
}
