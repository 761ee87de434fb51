package run

// This file measures hosts before a run, so that a spare can take the place of one that its own host starves.

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"math"
	"path"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"regioncheck/lab/run/scenario"
)

// muchFaster is by how much a spare must beat a host to take its place. Less may be chance.
const muchFaster = 1.1

// Gauge is how well a host ran.
type Gauge struct {
	Host string
	// Speed is how many times a second each core made a few signatures and had a short sleep, as nodes do.
	Speed float64
	// Stolen is the percentage of the time that a virtual machine's host took meanwhile.
	Stolen float64
}

const gaugeForm = "%s speed=%g stolen=%g%%"

func (g Gauge) String() string { return fmt.Sprintf(gaugeForm, g.Host, g.Speed, g.Stolen) }

// TakeGauge works all of this machine's cores for a time.
func TakeGauge(host string, length time.Duration) (Gauge, error) {
	const signatures, nap = 10, 50 * time.Microsecond
	before, err := readCounters()
	if err != nil {
		return Gauge{}, err
	}
	var rounds atomic.Int64
	var cores sync.WaitGroup
	key, pause := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), unix.NsecToTimespec(int64(nap))
	for range runtime.GOMAXPROCS(0) {
		cores.Go(func() {
			for ; time.Since(before.at) < length; rounds.Add(1) {
				for range signatures {
					ed25519.Sign(key, nil)
				}
				_ = unix.Nanosleep(&pause, nil) // An interruption only shortens it.
			}
		})
	}
	cores.Wait()
	after, err := readCounters()
	speed := float64(rounds.Load()) / float64(runtime.GOMAXPROCS(0)) / after.at.Sub(before.at).Seconds()
	return Gauge{host, math.Round(speed), math.Round(after.since(before).Stolen)}, err
}

// ParseGauges reads a Gauge from each line.
func ParseGauges(text string) (map[string]Gauge, error) {
	gauges := map[string]Gauge{}
	for line := range strings.Lines(text) {
		var g Gauge
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		if _, err := fmt.Sscanf(line, gaugeForm, &g.Host, &g.Speed, &g.Stolen); err != nil {
			return nil, fmt.Errorf("%q is not a line that `regionlab gauge` printed", line)
		}
		gauges[g.Host] = g
	}
	return gauges, nil
}

// useSpares returns the hosts that play. Each spare, from the fastest, replaces the slowest host that it may.
func (p *Plan) useSpares(listed []listedHost) ([]listedHost, error) {
	hosts := slices.DeleteFunc(slices.Clone(listed), listedHost.isSpare)
	spares := slices.DeleteFunc(slices.Clone(listed), func(h listedHost) bool { return !h.isSpare() })
	for _, h := range listed {
		if _, gauged := p.Gauges[h.name]; len(spares) > 0 && !gauged {
			return nil, fmt.Errorf("a list with spares needs a gauge of every host, and %s has none", h.name)
		}
	}
	speed := func(h listedHost) float64 { return p.Gauges[h.name].Speed }
	slices.SortStableFunc(spares, func(a, b listedHost) int { return cmp.Compare(speed(b), speed(a)) })
	for _, spare := range spares {
		var slowest *listedHost
		for i, h := range hosts {
			if spare.mayReplace(h) && speed(spare) > muchFaster*speed(h) && (slowest == nil || speed(h) < speed(*slowest)) {
				slowest = &hosts[i]
			}
		}
		if slowest != nil {
			p.LeftOut = append(p.LeftOut, fmt.Sprintf("%v gave way to %v", p.Gauges[slowest.name], p.Gauges[spare.name]))
			slowest.name = spare.name
		}
	}
	return hosts, nil
}

func (h listedHost) isSpare() bool { return slices.Contains(h.roles, spareRole) }

// mayReplace reports whether a spare names another host. One that names none may replace any that has no part in a zone.
func (h listedHost) mayReplace(other listedHost) bool {
	if len(h.names) == 0 {
		return !slices.Contains(other.roles, string(scenario.Coordinator)) && !slices.Contains(other.roles, string(scenario.Replica))
	}
	return slices.ContainsFunc(h.names, func(pattern string) bool {
		matches, _ := path.Match(pattern, other.name) // A bad pattern matches nothing.
		return matches
	})
}
