package watch

import (
	"context"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"regioncheck/api"
	"regioncheck/internal/coordinator/web"
)

// getMetrics serves a tenant's status to its own Prometheus. Only flagged servers get a series each, up to api.LargeFleet.
func (s *Service) getMetrics(w http.ResponseWriter, r *web.Request) error {
	if err := r.NeedTenant(); err != nil {
		return err
	}
	query, err := r.Query("label")
	if err != nil {
		return err
	}
	label, err := r.Label(query)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), followWait)
	defer cancel()
	taken, err := s.censusFor(ctx, r.Tenant, label)
	if err != nil {
		return err
	}
	status, err := s.statusIn(taken, api.FleetQuery{Flagged: true, Limit: api.LargeFleet})
	if err != nil {
		return err
	}
	registry := prometheus.NewRegistry()
	gauge := func(name, help string, labels ...string) *prometheus.GaugeVec {
		options := prometheus.GaugeOpts{Name: "regioncheck_fleet_" + name, Help: help, ConstLabels: prometheus.Labels{"tenant": r.Tenant}}
		return promauto.With(registry).NewGaugeVec(options, labels)
	}
	counts := gauge("servers", "Servers in each state.", "region", "site", "state")
	unserved := gauge("service_outage", "1 while the service cannot be relied on to check servers in the region.", "region")
	flags := gauge("server_flagged", "1 for each server that needs attention.", "region", "site", "server", "state", "cause")
	for _, site := range status.Sites {
		for state, n := range site.States {
			counts.WithLabelValues(site.Region, site.Site, string(state)).Set(float64(n))
		}
		down := unserved.WithLabelValues(site.Region)
		for _, o := range status.Outages {
			if o.Region == "" || o.Region == site.Region {
				down.Set(1)
			}
		}
	}
	for _, server := range status.Servers {
		flags.WithLabelValues(server.Region, server.Site, server.Name, string(server.State), string(server.Cause)).Set(1)
	}
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(w, r.Request)
	return nil
}
