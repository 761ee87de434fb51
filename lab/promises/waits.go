package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// printWaits reports how asks ended, and how long that took. No rule rests on it: it depends on the machine.
func (t *trace) printWaits(w io.Writer) {
	waits := t.waits()
	fmt.Fprintf(w, "Asks to a coordinator that was not dead or frozen:\n%-32s %9s %9s %9s %9s\n", "", "asks", "median ms", "p99 ms", "most ms")
	for _, end := range slices.Sorted(maps.Keys(waits)) {
		took := waits[end]
		ms := func(p int) instant { return percentile(took, p) / millisecond }
		fmt.Fprintf(w, "%-32s %9d %9d %9d %9d\n", end, len(took), ms(50), ms(99), ms(100))
	}
	for _, p := range t.Periods {
		if p.Seamless {
			fmt.Fprintf(w, "Longest pause in verdicts %s: %d ms in %d s\n", p.Kind, t.longestPause(p).Milliseconds(), (p.To-p.From)/second)
		}
	}
}

func percentile[T cmp.Ordered](some []T, p int) T {
	return slices.Sorted(slices.Values(some))[(len(some)*p+99)/100-1]
}

// waits gives the time that each ask took, by who made it and how it ended.
func (t *trace) waits() map[string][]instant {
	waits := map[string][]instant{}
	add := func(end string, r reply, asks int) {
		harmed := slices.ContainsFunc(t.Faults, func(f fault) bool { return f.Node == r.Via && f.From < r.Ended && r.Sent < f.To })
		if asks > 0 && !harmed {
			waits[end] = append(waits[end], slices.Repeat([]instant{r.Ended - r.Sent}, asks)...)
		}
	}
	for _, c := range t.Checks {
		add("clients: issued", c.Asked, 1)
	}
	for _, r := range t.Refused {
		add("clients: "+cmp.Or(r.Code, "unanswered"), r, 1)
	}
	for _, b := range t.Flood {
		add("flood: issued", b.reply, b.Issued)
		add("flood: "+cmp.Or(b.Code, "unanswered"), b.reply, b.Asks-b.Issued)
	}
	return waits
}

// longestPause gives the longest time in a period without a new verdict.
func (t *trace) longestPause(p period) time.Duration {
	times := []instant{p.From, p.To}
	for _, c := range t.Checks {
		if _, returned := c.span(); p.From < returned && returned < p.To {
			times = append(times, returned)
		}
	}
	slices.Sort(times)
	var longest instant
	for i := 1; i < len(times); i++ {
		longest = max(longest, times[i]-times[i-1])
	}
	return time.Duration(longest) * time.Microsecond
}
