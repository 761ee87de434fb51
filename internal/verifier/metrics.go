package verifier

import (
	"github.com/prometheus/client_golang/prometheus"

	"regioncheck/internal/protocol/wire"
)

// collect reads the engine's own counts, so that packets pay nothing for metrics.
func (e *engine) collect(ch chan<- prometheus.Metric) {
	e.mu.Lock()
	e.look(never)
	counts, faults, busy := e.counts, e.watch.faults, e.load.busy()
	open, remembered := e.held()
	e.mu.Unlock()

	export := func(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		ch <- prometheus.MustNewConstMetric(prometheus.NewDesc("regioncheck_verifier_"+name, help, nil, labels), kind, value)
	}
	count := func(name, help string, n uint64, labels prometheus.Labels) {
		export(prometheus.CounterValue, name, help, float64(n), labels)
	}
	for result, n := range map[string]uint64{"begun": counts.begun, "busy": counts.busy, "stale": counts.stale, "bad_pass": counts.badPasses, "ping": counts.pings} {
		count("hellos_total", "Hellos that began an exchange or were refused, with browsers refused before their handshake.", n, prometheus.Labels{"result": result})
	}
	for status := wire.Measured; status <= wire.Unchecked; status++ {
		count("reports_total", "Reports signed.", counts.reports[status], prometheus.Labels{"status": status.String()})
	}
	for transport, trips := range map[string]tripCounts{"udp": counts.stamps.udp, "websocket": counts.stamps.websocket} {
		const help = "Round trips, by whether the kernel's stamps timed them or the clock, which makes them longer."
		count("round_trips_total", help, trips.stamped, prometheus.Labels{"transport": transport, "timed_by": "stamps"})
		count("round_trips_total", help, trips.clocked, prometheus.Labels{"transport": transport, "timed_by": "clock"})
	}
	conns := &e.connections
	for handshake, n := range map[string]uint64{"full": conns.Full.Load(), "resumed": conns.Resumed.Load(), "none": conns.Reused.Load()} {
		count("connections_total", "WebSockets that were opened or used again, by the TLS handshake that they needed.", n, prometheus.Labels{"handshake": handshake})
	}
	count("junk_packets_total", "Packets that were not a hello, an answer or an opening.", counts.junk, nil)
	count("unused_connections_total", "WebSockets that were opened, and closed before any hello.", conns.Unused.Load(), nil)
	count("stalls_total", "Times that the verifier ran 50 ms late or more.", faults.stalls, nil)
	count("clock_jumps_total", "Times that the wall clock stepped.", faults.jumps, nil)
	export(prometheus.GaugeValue, "kept_connections", "WebSockets that wait for another exchange.", float64(conns.Kept.Load()), nil)
	export(prometheus.GaugeValue, "open_exchanges", "Exchanges under way.", float64(open), nil)
	export(prometheus.GaugeValue, "remembered_passes", "Spent passes that have not expired.", float64(remembered), nil)
	export(prometheus.GaugeValue, "busy_ratio", "The recent share of its capacity in use.", busy, nil)
}

// Metrics tells how much of the verifier the cell takes.
func (c *Cell) Metrics() prometheus.Collector {
	return prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "regioncheck_verifier_cell_exchanges_total", Help: "Exchanges begun for one cell, with its present report key.",
	}, func() float64 {
		c.verifier.engine.mu.Lock()
		defer c.verifier.engine.mu.Unlock()
		return float64(c.account.begun)
	})
}
