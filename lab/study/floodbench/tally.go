package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/sleep"
	"regioncheck/lab/cluster/sandbox"
)

// tally is what became of the checks that were due in one second, or in several.
type tally struct {
	done, lost            int
	smallAsked, smallDone int
	refusals, submissions []time.Duration // how long each took
	cpu                   time.Duration
	memory                int64
}

func (f *flood) count(second int, t *tenant, asked, submitted time.Duration, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := &f.seconds[second]
	if t == f.small {
		if s.smallAsked++; err == nil {
			s.smallDone++
		}
	}
	if submitted > 0 {
		s.submissions = append(s.submissions, submitted)
	}
	switch problem, ok := errors.AsType[*api.Problem](err); {
	case err == nil:
		s.done++
	case ok && problem.Temporary() && submitted == 0:
		s.refusals = append(s.refusals, asked)
	default:
		s.lost++
	}
}

// sample notes the coordinator's CPU and memory after each second.
func (f *flood) sample(ctx context.Context, box *sandbox.Sandbox) {
	last := box.Usage(coordinator)
	for i := range f.seconds {
		_ = sleep.For(ctx, time.Until(f.start.Add(time.Duration(i+1)*time.Second)))
		usage := box.Usage(coordinator)
		f.mu.Lock()
		f.seconds[i].cpu, f.seconds[i].memory, last = usage.CPU-last.CPU, usage.Memory, usage
		f.mu.Unlock()
	}
}

// print gives a line for each second, and then one for each run of seconds at one rate.
func (f *flood) print(rates []float64) {
	fmt.Println("seconds  offered     done  refused     lost  refusal p50/p99 ms  submit p50/p99 ms  small %  cpu %  µs a check   MiB")
	for i := range f.seconds {
		printMean(fmt.Sprint(i), rates[i], f.seconds[i:i+1])
	}
	for from, to := 0, 1; to <= len(rates); to++ {
		if to == len(rates) || rates[to] != rates[from] {
			printMean(fmt.Sprintf("%d-%d", from, to), rates[from], f.seconds[from:to])
			from = to
		}
	}
}

func printMean(label string, rate float64, seconds []tally) {
	var t tally
	for _, s := range seconds {
		t = tally{
			t.done + s.done, t.lost + s.lost, t.smallAsked + s.smallAsked, t.smallDone + s.smallDone,
			append(t.refusals, s.refusals...), append(t.submissions, s.submissions...), t.cpu + s.cpu, max(t.memory, s.memory),
		}
	}
	each := func(n int) float64 { return float64(n) / float64(len(seconds)) }
	fmt.Printf("%7s %8.0f %8.0f %8.5g %8.5g %19s %18s %8.1f %6.0f %11d %5d\n", label, rate+smallRate,
		each(t.done), each(len(t.refusals)), each(t.lost), spread(t.refusals), spread(t.submissions),
		100*float64(t.smallDone)/float64(t.smallAsked), each(int(t.cpu.Milliseconds()))/10, int(t.cpu.Microseconds())/max(1, t.done), t.memory>>20)
}

func spread(waits []time.Duration) string {
	if len(waits) == 0 {
		return "-"
	}
	slices.Sort(waits)
	return fmt.Sprintf("%d/%d", waits[len(waits)/2].Milliseconds(), waits[len(waits)*99/100].Milliseconds())
}
