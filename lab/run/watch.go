package run

// This file watches what the host's processes use.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strconv"
	"sync"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/lab/cluster"
	"regioncheck/lab/run/report"
	"regioncheck/lab/run/scenario"
)

const maxProfileSeconds = 10

// sample reads every process's usage once a second, from start until ctx ends.
func (h *host) sample(ctx context.Context, start time.Time) {
	const megabyte = 1e6
	before, span := map[string]time.Duration{}, report.SpanSeconds(h.Scenario)
	note := func(second int, role, name string, now cluster.Usage) {
		cores := (now.CPU - before[name]).Seconds()
		if before[name] = now.CPU; second >= 0 {
			h.result.Usage.Add(role, second, report.Sample{
				Cores: cores, Busiest: cores, MemoryMB: float64(now.Memory) / megabyte, PeakMB: float64(now.PeakMemory) / megabyte,
			})
		}
	}
	nodes := h.cluster.Nodes()
	helpers := map[string][]int{report.Lab: {os.Getpid()}, report.Proxy: h.cluster.ProxyPIDs()}
	if h.generator != nil {
		helpers[report.Link] = h.generator.LinkPIDs()
	}
	if h.station != nil {
		helpers[report.Link] = append(helpers[report.Link], h.station.LinkPIDs()...)
	}
	for second, more := max(0, int(time.Since(start).Seconds())), true; more; second++ {
		more = sleep.Until(ctx, start.Add(time.Duration(second)*time.Second)) == nil
		ended := second - 1
		if len(before) == 0 {
			ended = -1 // The first reading only sets the base.
		}
		for _, n := range nodes {
			used := h.cluster.Usage(n.Name)
			note(ended, string(n.Role), n.Name, used)
			h.result.Memory.Add(n.Name, max(0, ended)/span, float64(used.Memory)/megabyte)
		}
		if own, err := cluster.ProcessUsage(os.Getpid()); err == nil && h.Host == h.Hosts[0] {
			h.result.Memory.Add(report.Lab, max(0, ended)/span, float64(own.Memory)/megabyte)
		}
		for role, pids := range helpers {
			for _, pid := range pids {
				if used, err := cluster.ProcessUsage(pid); err == nil {
					note(ended, role, strconv.Itoa(pid), used)
				}
			}
		}
	}
}

// timeStages notes what the nodes' stages took during the peak. It leaves out a node that is silent at either end, or restarts.
func (h *host) timeStages(ctx context.Context, start time.Time) {
	read := func(second int) map[string]report.StageCounts {
		_ = sleep.Until(ctx, start.Add(time.Duration(second)*time.Second))
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		byNode := map[string]report.StageCounts{}
		for _, n := range h.cluster.Nodes() {
			if n.Role == scenario.Verifier {
				continue
			}
			if metrics, err := h.cluster.Ops(ctx, n.Name, "/metrics"); err == nil {
				byNode[n.Name], _ = report.ReadStages(metrics) // What cannot be read counts as nothing.
			} else {
				h.say("the stages' times leave out %s: %v", n.Name, err)
			}
		}
		return byNode
	}
	from, to := report.PeakSpan(h.Scenario)
	before := read(from)
	for name, counts := range read(to) {
		if counts.Add(before[name], -1); before[name] != nil && !counts.Negative() {
			h.result.Stages.Add(counts, 1)
		}
	}
}

// timeProxies returns a sample of the proxies' lateness during the peak.
func (h *host) timeProxies(ctx context.Context, start time.Time) (late []time.Duration) {
	from, to := report.PeakSpan(h.Scenario)
	for _, second := range []int{from, to} {
		_ = sleep.Until(ctx, start.Add(time.Duration(second)*time.Second))
		late = h.cluster.TakeLateness()
	}
	return late
}

// profile takes CPU profiles, early in the peak, of the lab and of the node of each role that was busiest just before.
func (h *host) profile(ctx context.Context, start time.Time) {
	from, to := report.PeakSpan(h.Scenario)
	if sleep.Until(ctx, start.Add(time.Duration(from)*time.Second)) != nil {
		return
	}
	busiest := h.busiest(ctx)
	seconds := max(1, min(maxProfileSeconds, to-from-1))
	var profilers sync.WaitGroup
	take := func(name string, profile func() ([]byte, error)) {
		profilers.Go(func() {
			data, err := profile()
			if dir := filepath.Join(h.Out, profilesDir); err == nil {
				err = errors.Join(os.MkdirAll(dir, 0o755), os.WriteFile(filepath.Join(dir, name+".pprof"), data, 0o644))
			}
			if err != nil {
				h.say("no profile of the %s: %v", name, err)
			}
		})
	}
	for role, node := range busiest {
		h.say("profiling %s for %d s", node, seconds)
		take(string(role), func() ([]byte, error) {
			return h.cluster.Ops(ctx, node, fmt.Sprintf("/debug/pprof/profile?seconds=%d", seconds))
		})
	}
	take(report.Lab, func() ([]byte, error) {
		var data bytes.Buffer
		if err := pprof.StartCPUProfile(&data); err != nil {
			return nil, err
		}
		_ = sleep.For(ctx, time.Duration(seconds)*time.Second)
		pprof.StopCPUProfile()
		return data.Bytes(), nil
	})
	profilers.Wait()
}

// busiest returns the node of each role that uses the most CPU in the next second.
func (h *host) busiest(ctx context.Context) map[scenario.Role]string {
	nodes := h.cluster.Nodes()
	before := make([]time.Duration, len(nodes))
	for i, n := range nodes {
		before[i] = h.cluster.Usage(n.Name).CPU
	}
	_ = sleep.For(ctx, time.Second)
	busiest, most := map[scenario.Role]string{}, map[scenario.Role]time.Duration{}
	for i, n := range nodes {
		if used := h.cluster.Usage(n.Name).CPU - before[i]; used >= most[n.Role] {
			busiest[n.Role], most[n.Role] = n.Name, used
		}
	}
	return busiest
}
