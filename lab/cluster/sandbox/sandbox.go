// Package sandbox is a small real cluster on this machine, ready for checks: what the demo and end-to-end tests use.
package sandbox

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"regioncheck/internal/geo"
	"regioncheck/lab/cluster"
	"regioncheck/lab/link"
	"regioncheck/lab/link/relay"
	"regioncheck/lab/load"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

// Tenant is the tenant that a sandbox has unless it is given others.
const Tenant = "northline"

// Colorado is the five verifiers that surround the region US-CO.
var Colorado = []string{"den-1", "slc-1", "abq-1", "cpr-1", "ict-1"}

// Config describes a sandbox. The zero value is Colorado on the fibre map, with one coordinator and one replica.
type Config struct {
	// Fleet is as in a scenario.
	Fleet string
	// Verifiers are the world's ids or patterns, and Regions the ids of the world's regions that all tenants share.
	Verifiers, Regions     []string
	Tenants                []string
	Coordinators, Replicas int
	// CoordinatorCPUs is how many cores each coordinator may use, or 0 for all.
	CoordinatorCPUs int
	// Map is honest provers' delay map. Slow multiplies every delay, which makes a busy machine matter less.
	Map  string
	Slow float64
	// Cuts lists the kinds of node that may be cut off.
	Cuts []scenario.Role
	// Faults lists, for any other fault that needs preparing, the kind of node that may get it.
	Faults map[scenario.Action]scenario.Role
	// Zones are dealt the coordinators and the replicas.
	Zones scenario.Zones
	// Survey has the verifiers measure one another across the link, and keeps each out of service until it passes.
	Survey bool
	// Moved gives the true positions of verifiers that are not where they are listed.
	Moved map[string]geo.Point
}

// Sandbox is a running cluster. Its nodes are named replica-1, coordinator-1 and so on, and by the verifiers' ids.
type Sandbox struct {
	*cluster.Cluster
	*cluster.Installation
	// APIKeys has a key with every scope for each tenant.
	APIKeys map[string]string
	// CAFile holds the cluster's authority.
	CAFile string
	Fleet  *link.Fleet
	// Provers plays honest provers and cheaters over the link.
	Provers *load.Generator

	config  Config
	delays  world.Map
	closers []func()
}

func orElse(given []string, usual ...string) []string {
	if len(given) == 0 {
		return usual
	}
	return given
}

// Start runs the regioncheck program for each node, with its files under dir and its log in dir/logs. It returns once
// every coordinator hears every verifier.
func Start(ctx context.Context, program, dir string, config Config) (*Sandbox, error) {
	config.Verifiers, config.Regions = orElse(config.Verifiers, Colorado...), orElse(config.Regions, "US-CO")
	config.Tenants, config.Map, config.Slow = orElse(config.Tenants, Tenant), cmp.Or(config.Map, "fibre"), cmp.Or(config.Slow, 1)
	s := &Sandbox{config: config, CAFile: filepath.Join(dir, "ca.pem")}
	layout, listings, err := s.lay()
	if err == nil {
		err = s.start(ctx, listings, cluster.Config{
			Program: program, Layout: layout, Dir: filepath.Join(dir, "nodes"), Logs: filepath.Join(dir, "logs"), CutUDP: s.Fleet.SetCut,
			CoordinatorCPUs: config.CoordinatorCPUs, Distances: cluster.Distances{Zones: config.Zones},
		})
	}
	if err != nil {
		_ = s.Close() // A node's death is in err already.
		return nil, err
	}
	return s, nil
}

// lay gives the nodes their addresses, and builds the links between them.
func (s *Sandbox) lay() (cluster.Layout, []cluster.Listing, error) {
	listed, err := world.Fleet(cmp.Or(s.config.Fleet, "first"), s.config.Verifiers...)
	if err != nil {
		return nil, nil, err
	}
	if s.delays, err = world.MapNamed(s.config.Map); err != nil {
		return nil, nil, err
	}
	layout := cluster.NewLayout(listed, max(1, s.config.Coordinators), max(1, s.config.Replicas))
	for _, role := range s.config.Cuts {
		layout.AllowCuts(role)
	}
	for action, role := range s.config.Faults {
		layout.Allow(action, role)
	}
	layout.Deal(s.config.Zones, 0)
	block, err := cluster.ClaimBlock(layout)
	if err != nil {
		return nil, nil, err
	}
	s.closers = append(s.closers, block.Release)
	truth, listings := slices.Clone(listed), cluster.Listings(listed)
	for i, v := range truth {
		truth[i].Position = cmp.Or(s.config.Moved[v.ID], v.Position)
	}
	if s.Fleet, err = layout.Fleet(truth); err != nil || !s.config.Survey {
		return layout, listings, err
	}
	peers, err := link.StartPeerRelay(s.Fleet, s.delays, s.config.Slow, 1)
	if err != nil {
		return nil, nil, err
	}
	s.closers = append(s.closers, peers.Close)
	for i, listing := range listings {
		listings[i].PeerUDP = peers.Addr(listing.ID).String()
	}
	return layout, listings, nil
}

func (s *Sandbox) start(ctx context.Context, listings []cluster.Listing, nodes cluster.Config) (err error) {
	if s.Installation, err = cluster.Install(ctx, nodes.Program, nodes.Layout, s.config.Slow); err != nil {
		return err
	}
	if s.Cluster, err = cluster.New(nodes); err != nil {
		return err
	}
	if err := errors.Join(os.WriteFile(s.CAFile, s.CA, 0o644), s.Start(s.Installation)); err != nil {
		return err
	}
	var tokens map[string]string
	if s.APIKeys, tokens, err = s.SetUp(ctx, s.Installation, s.config.Tenants, s.config.Regions, listings); err != nil {
		return err
	}
	if err := s.Join(ctx, s.Installation, tokens); err != nil {
		return err
	}
	s.Provers, err = load.New(load.Config{
		Fleet: s.Fleet, Map: s.config.Map, Slow: s.config.Slow, Seed: 1, URLs: s.URLs, RootCAs: s.Roots(), APIKeys: s.APIKeys,
	})
	if err != nil {
		return err
	}
	s.closers = append(s.closers, s.Provers.Close)
	return s.AwaitServing(ctx, s.Installation)
}

// Relay starts a relay that puts unmodified programs at a position. The caller must close it.
func (s *Sandbox) Relay(at geo.Point) (*relay.Relay, error) {
	path := link.Path{Map: s.delays, Position: at, Seed: 1, Slow: s.config.Slow}
	return relay.Start(relay.Config{Path: path, URLs: s.URLs, CA: s.CA, Fleet: s.Fleet})
}

// Env returns the variables that point the regioncheck command at these coordinators.
func Env(urls []string, caFile, apiKey string) []string {
	return []string{"REGIONCHECK_URL=" + strings.Join(urls, ","), "REGIONCHECK_CA=" + caFile, "REGIONCHECK_API_KEY=" + apiKey}
}

// Close stops everything. It reports nodes that died unasked or would not stop.
func (s *Sandbox) Close() (err error) {
	if s.Cluster != nil {
		err = s.Stop()
	}
	for _, closeOne := range slices.Backward(s.closers) {
		closeOne()
	}
	return err
}
