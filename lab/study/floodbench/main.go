// Floodbench offers one real coordinator checks at given rates, and prints what became of them.
// Nothing is measured: it signs the reports itself with the keys of the verifiers that it started.
// So a few cores can offer several times what a coordinator serves, which a scenario cannot.
//
//	go run ./lab/study/floodbench --program bin/regioncheck --rates 1000:3,15000:10,1000:5
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/run/scenario"
)

const (
	coordinator = "coordinator-1"
	smallTenant = "eastline"
	smallRate   = 100
)

type options struct {
	program, rates, profile string
	cpus, clients           int
	unbatched, abandon      bool
	hiccup                  time.Duration
}

func main() {
	var o options
	flag.StringVar(&o.program, "program", "bin/regioncheck", "the `path` of regioncheck")
	flag.StringVar(&o.rates, "rates", "1000:3,15000:10,1000:5", "the big tenant's load, as `RATE:SECONDS,...`")
	flag.StringVar(&o.profile, "profile", "", "write a CPU profile of the whole run to this `file`")
	flag.IntVar(&o.cpus, "cpus", 1, "the coordinator's cores")
	flag.IntVar(&o.clients, "clients", 1, "how many clients share the big tenant's load")
	flag.BoolVar(&o.unbatched, "unbatched", false, "give every ask and submission its own request")
	flag.BoolVar(&o.abandon, "abandon", false, "the big tenant only asks, and submits nothing")
	flag.DurationVar(&o.hiccup, "hiccup", 0, "freeze the coordinator for this long in every second")
	flag.Parse()
	debug.SetGCPercent(800)
	if err := run(o); err != nil {
		fmt.Fprintln(os.Stderr, "floodbench:", err)
		os.Exit(1)
	}
}

// parseRates returns the rate in each second.
func parseRates(text string) (rates []float64, err error) {
	for step := range strings.SplitSeq(text, ",") {
		var rate float64
		var seconds int
		if _, err := fmt.Sscanf(step, "%g:%d", &rate, &seconds); err != nil || !(rate > 0) || seconds < 1 {
			return nil, fmt.Errorf("%q is not of the form RATE:SECONDS", step)
		}
		for range seconds {
			rates = append(rates, rate)
		}
	}
	return rates, nil
}

func run(o options) (err error) {
	rates, err := parseRates(o.rates)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	dir, err := os.MkdirTemp("", "floodbench")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	box, err := sandbox.Start(ctx, o.program, dir, sandbox.Config{Tenants: []string{sandbox.Tenant, smallTenant}, CoordinatorCPUs: o.cpus})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, box.Close()) }()
	f, err := newFlood(box, dir, o, len(rates))
	if err = errors.Join(err, box.KeepToSpareCPUs()); err != nil {
		return err
	}

	var all sync.WaitGroup
	all.Go(func() { f.offer(ctx, f.big, func(second int) float64 { return rates[second] }) })
	all.Go(func() { f.offer(ctx, f.small, func(int) float64 { return smallRate }) })
	all.Go(func() { f.sample(ctx, box) })
	if o.hiccup > 0 {
		all.Go(func() { hiccup(ctx, box, o.hiccup, len(rates)) })
	}
	if o.profile != "" {
		var profile []byte
		if profile, err = box.Ops(ctx, coordinator, fmt.Sprint("/debug/pprof/profile?seconds=", len(rates))); err == nil {
			err = os.WriteFile(o.profile, profile, 0o644)
		}
	}
	all.Wait()
	f.print(rates)
	return err
}

func hiccup(ctx context.Context, box *sandbox.Sandbox, length time.Duration, times int) {
	for range times {
		_ = sleep.For(ctx, time.Second-length)
		box.Injure(scenario.Pause, coordinator)
		_ = sleep.For(ctx, length)
		_ = box.Heal(scenario.Pause, coordinator) // The end of a pause cannot fail.
	}
}
