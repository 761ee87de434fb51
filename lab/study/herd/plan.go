// Package herd plays the ledger's part of a scenario, and no more: real replicas, and for each coordinator its ledger
// client, marks and admission. There are no verifiers and nothing is judged, so a few machines can ask for the whole peak.
//
// The replicas are any release's program. The clients and admission are those of this source.
package herd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"regioncheck/internal/geo"
	"regioncheck/lab/cluster"
	"regioncheck/lab/cluster/faults"
	"regioncheck/lab/run"
	"regioncheck/lab/run/scenario"
)

// A backend leaves a zone that has been silent for failover, and returns comeback after the zone does.
const failover, comeback = 200 * time.Millisecond, 3 * time.Second

// A plan is all that each host needs. Once it is installed it holds secrets.
type plan struct {
	Scenario *scenario.Scenario `json:"scenario"`
	Scale    float64            `json:"scale"`
	Hedges   hedgeRule          `json:"hedges"`
	// Layout's last node is the steward: the one coordinator that really runs, since only that founds the catalog and
	// gives the backup its key. It gets no checks. The driver plays the other coordinators.
	Layout   cluster.Layout        `json:"layout"`
	Install  *cluster.Installation `json:"install"`
	BoardKey cluster.Files         `json:"board_key"`
	// BoardPort is on the steward's host, which leads the run.
	BoardPort int `json:"board_port"`
}

// newPlan keeps the faults that hit replicas or zones.
func newPlan(s *scenario.Scenario, scale float64, hedges hedgeRule) (*plan, error) {
	if !(scale > 0) {
		return nil, errors.New("--scale must be above 0")
	}
	s.Faults = slices.DeleteFunc(s.Faults, func(f scenario.Fault) bool {
		who, _ := scenario.ParseWho(f.Who) // The scenario has been checked.
		return who.Zone == "" && who.Role != scenario.Replica
	})
	if slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool { return f.Do == scenario.Rewind }) {
		return nil, errors.New("the ledger's driver does not play the fault rewind")
	}
	if s.Coordinators < len(s.Zones) {
		return nil, errors.New("each zone needs a coordinator")
	}
	p := &plan{Scenario: s, Scale: scale, Hedges: hedges, Layout: cluster.NewLayout(nil, s.Coordinators+1, s.Replicas)}
	p.Layout.Deal(s.Zones, 0)
	for _, f := range s.Faults {
		p.Layout.Allow(f.Do, scenario.Replica)
	}
	for i, n := range p.Layout {
		p.Layout[i].Proxied = n.Proxied && n.Role == scenario.Replica
	}
	if len(s.Zones) > 0 {
		spared := slices.IndexFunc(s.Zones, func(z scenario.Zone) bool { return len(p.lossesOf(z.Name)) == 0 })
		if spared < 0 {
			return nil, errors.New("the ledger's driver needs one zone that no fault hits")
		}
		p.steward().Zone = s.Zones[spared].Name
	}
	return p, faults.Check(s, p.Layout)
}

// A short run leaps to its peak from leapAt, loses a zone from lossAt until returnAt, and ends at shortEnd.
const leapAt, lossAt, returnAt, shortEnd = 8, 14, 22, 47

// shorten keeps each stream's peak and the first fault, and puts them on the times of a short run.
func shorten(s *scenario.Scenario) {
	for i, stream := range s.Load {
		peak := 0.0
		for _, point := range stream.Rate {
			peak = max(peak, point[1])
		}
		s.Load[i].Rate = scenario.Rate{{0, 0.05 * peak}, {3, 0.45 * peak}, {leapAt, 0.45 * peak}, {leapAt + 2, peak}}
	}
	s.Seconds, s.Faults = shortEnd, s.Faults[:min(1, len(s.Faults))]
	for i := range s.Faults {
		s.Faults[i].At, s.Faults[i].For = lossAt, returnAt-lossAt
	}
}

func (p *plan) steward() *cluster.Node { return &p.Layout[len(p.Layout)-1] }

// played returns the coordinators that the driver plays.
func (p *plan) played() cluster.Layout { return p.Layout[:len(p.Layout)-1].Of(scenario.Coordinator) }

// place gives each replica its host, and deals the zones' coordinators to the load hosts. The hosts' own distances then
// stand in for proxies, so a cut becomes a pause.
func (p *plan) place(replicaHosts, loadHosts []string, firstPort int) error {
	if len(replicaHosts) != p.Scenario.Replicas || len(loadHosts) == 0 {
		return fmt.Errorf("name a host for each of the %d replicas, and at least one for the load", p.Scenario.Replicas)
	}
	if firstPort < 1024 || firstPort+len(p.Layout)*cluster.PortsPerNode >= run.PortLimit {
		return fmt.Errorf("the ports must lie from 1024 to %d", run.PortLimit-1)
	}
	for i, f := range p.Scenario.Faults {
		if f.Do == scenario.Cut {
			p.Scenario.Faults[i].Do = scenario.Pause
		} else if f.Do.Cuts() || f.Do == scenario.SlowLink {
			return fmt.Errorf("%s needs the proxies of a run on one machine", f.Do)
		}
	}
	p.BoardPort = firstPort
	for i := range p.Layout {
		n := &p.Layout[i]
		n.Proxied = false
		n.Port = firstPort + 1 + i*cluster.PortsPerNode
		if n.Role == scenario.Replica {
			n.Host = replicaHosts[i]
			continue
		}
		zone := slices.IndexFunc(p.Scenario.Zones, func(z scenario.Zone) bool { return z.Name == n.Zone })
		if zone < 0 {
			zone = i // With no zones, the coordinators are dealt out one by one.
		}
		n.Host = loadHosts[zone%len(loadHosts)]
	}
	return nil
}

func (p *plan) install(ctx context.Context, program string) (err error) {
	if p.Install, err = cluster.Install(ctx, program, p.Layout, 1); err != nil {
		return err
	}
	p.Install.URLs = cluster.Layout{*p.steward()}.URLs()
	p.BoardKey, err = run.NewBoardKey()
	return err
}

func (p *plan) hosts() (hosts []string) {
	for _, n := range p.Layout {
		if !slices.Contains(hosts, n.Host) {
			hosts = append(hosts, n.Host)
		}
	}
	return hosts
}

func (p *plan) replicaAddresses() (addresses []string) {
	for _, n := range p.Layout.Of(scenario.Replica) {
		addresses = append(addresses, n.Address())
	}
	return addresses
}

func (p *plan) length() time.Duration { return scenario.Duration(p.Scenario.Seconds) }

// lossesOf returns the faults that take a whole zone away.
func (p *plan) lossesOf(zone string) []scenario.Fault {
	return slices.DeleteFunc(slices.Clone(p.Scenario.Faults), func(f scenario.Fault) bool {
		return f.Who != "zone:"+zone || f.Do == scenario.SlowDisk || f.Do == scenario.SlowLink
	})
}

// faultSpan returns the seconds from the first fault's start to the last one's end. Without any, both are the load's end.
func (p *plan) faultSpan() (from, to float64) {
	s := p.Scenario
	if len(s.Faults) == 0 {
		return s.Seconds, s.Seconds
	}
	from = s.Seconds
	for _, f := range s.Faults {
		from = min(from, f.At)
		to = max(to, min(s.End(f), s.Seconds))
	}
	return from, to
}

// homeOf names the zone that is nearest to a stream's backend, or the first if it has none.
func (p *plan) homeOf(stream *scenario.Stream) string {
	zones := p.Scenario.Zones
	if stream.Backend == nil || !zones.OnMap() {
		return zones.Of(0)
	}
	home, nearest := "", 0.0
	for _, z := range zones {
		if z.At == nil {
			continue
		}
		if km := geo.DistanceKm(scenario.Point(*z.At), scenario.Point(*stream.Backend)); home == "" || km < nearest {
			home, nearest = z.Name, km
		}
	}
	return home
}
