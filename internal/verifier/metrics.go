package verifier

import (
	"github.com/prometheus/client_golang/prometheus"

	"regioncheck/internal/protocol/wire"
)

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("regioncheck_verifier_"+name, help, labels, nil)
}

var (
	hellosDesc      = describe("hellos_total", "Hellos that began an exchange or were refused, with browsers refused before their handshake.", "result")
	reportsDesc     = describe("reports_total", "Reports signed.", "status")
	tripsDesc       = describe("round_trips_total", "Round trips, by whether the kernel's stamps timed them or the clock, which makes them longer.", "transport", "timed_by")
	junkDesc        = describe("junk_packets_total", "Packets that were not a hello, an answer or an opening.")
	unusedDesc      = describe("unused_connections_total", "WebSockets that were opened, and closed before any hello.")
	connectionsDesc = describe("connections_total", "WebSockets that were opened or used again, by the TLS handshake that they needed.", "handshake")
	keptDesc        = describe("kept_connections", "WebSockets that wait for another exchange.")
	stallsDesc      = describe("stalls_total", "Times that the verifier ran 50 ms late or more.")
	jumpsDesc       = describe("clock_jumps_total", "Times that the wall clock stepped.")
	openDesc        = describe("open_exchanges", "Exchanges under way.")
	rememberedDesc  = describe("remembered_passes", "Spent passes that have not expired.")
	busyDesc        = describe("busy_ratio", "The recent share of its capacity in use.")
)

// collect reads the engine's own counts, so that packets pay nothing for metrics.
func (e *engine) collect(ch chan<- prometheus.Metric) {
	e.mu.Lock()
	e.look(never)
	counts, faults, open, remembered, busy := e.counts, e.watch.faults, len(e.open), len(e.remembered), e.load.busy()
	e.mu.Unlock()

	count := func(desc *prometheus.Desc, n uint64, labels ...string) {
		ch <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(n), labels...)
	}
	count(hellosDesc, counts.begun, "begun")
	count(hellosDesc, counts.busy, "busy")
	count(hellosDesc, counts.stale, "stale")
	count(hellosDesc, counts.badPasses, "bad_pass")
	count(hellosDesc, counts.pings, "ping")
	for status := wire.Measured; status <= wire.NoData; status++ {
		count(reportsDesc, counts.reports[status], status.String())
	}
	for transport, trips := range map[string]tripCounts{"udp": counts.stamps.udp, "websocket": counts.stamps.websocket} {
		count(tripsDesc, trips.stamped, transport, "stamps")
		count(tripsDesc, trips.clocked, transport, "clock")
	}
	count(junkDesc, counts.junk)
	count(unusedDesc, e.connections.Unused.Load())
	count(connectionsDesc, e.connections.Full.Load(), "full")
	count(connectionsDesc, e.connections.Resumed.Load(), "resumed")
	count(connectionsDesc, e.connections.Reused.Load(), "none")
	ch <- prometheus.MustNewConstMetric(keptDesc, prometheus.GaugeValue, float64(e.connections.Kept.Load()))
	count(stallsDesc, faults.stalls)
	count(jumpsDesc, faults.jumps)
	ch <- prometheus.MustNewConstMetric(openDesc, prometheus.GaugeValue, float64(open))
	ch <- prometheus.MustNewConstMetric(rememberedDesc, prometheus.GaugeValue, float64(remembered))
	ch <- prometheus.MustNewConstMetric(busyDesc, prometheus.GaugeValue, busy)
}
