package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"regioncheck/internal/base/version"
)

func processMetrics() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

func (n *node) newMetrics() *prometheus.Registry {
	registry := processMetrics()
	registry.MustRegister(readyGauge(func() bool { return n.part.Load().ready() == nil }))
	n.describe(registry)
	return registry
}

func readyGauge(ready func() bool) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "regioncheck_node_ready", Help: "1 if the node can do its work."}, func() float64 {
		if ready() {
			return 1
		}
		return 0
	})
}

// describe exports who the node is, and how current its credentials are.
func (n *node) describe(registry prometheus.Registerer) {
	gauge := func(name, help string, labels prometheus.Labels, read func() float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "regioncheck_node_" + name, Help: help, ConstLabels: labels}, read)
	}
	registry.MustRegister(
		gauge("info", "Always 1. The labels describe the node.",
			prometheus.Labels{"node": n.id.Name, "role": string(n.id.Role), "version": version.String()}, func() float64 { return 1 }),
		gauge("certificate_expiry_timestamp_seconds", "When the node's certificate expires.", nil,
			func() float64 { return float64(n.id.Certificate().NotAfter.Unix()) }),
		gauge("time_seconds", "The node's wall clock. Less the time of the scrape, it is the clock's offset.", nil, wallSeconds),
		gauge("check_in_timestamp_seconds", "When the node last heard whom to trust, or 0.", nil,
			func() float64 { return float64(n.keeper.heard.Load()) }),
	)
}

// serveOps serves health and metrics. On loopback that is in plain text and with profiles.
// Anywhere else it is over TLS and without them, as they can use up a node's processor.
func (n *node) serveOps(ctx context.Context) (stop func(), err error) {
	if n.ListenOps == "" {
		return func() {}, nil
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		n.pollers.note(r.RemoteAddr, time.Now())
		if err := n.ready(ctx); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, r *http.Request) {
		all := append(prometheus.Gatherers{n.metrics}, n.part.Load().metrics...)
		promhttp.HandlerFor(all, promhttp.HandlerOpts{}).ServeHTTP(w, r)
	})
	var secure *tls.Config
	if host, _, _ := net.SplitHostPort(n.ListenOps); isLoopback(host) {
		mux.HandleFunc("GET /debug/pprof/", pprof.Index)
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	} else {
		secure = n.id.PublicTLS()
	}
	server, err := n.serveHTTP(ctx, n.ListenOps, secure, newConnectionLimit(n.room.opsConnections(), 0), mux)
	if err != nil {
		return nil, fmt.Errorf("serve metrics and health: %w", err)
	}
	return func() { _ = server.Close() }, nil
}
