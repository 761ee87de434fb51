// Package run plays a scenario on a real cluster, on one machine or several, and checks the promises.
//
// Each host plays its part. The first host also leads: it sets the cluster up, chooses faults' victims, reads the audit
// log and writes the results. A run on one machine is the first host alone.
package run

import (
	"errors"
	"math"
	"slices"
	"time"

	"regioncheck/lab/cluster"
	"regioncheck/lab/cluster/faults"
	"regioncheck/lab/load"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

// Plan is what every host of a run knows.
type Plan struct {
	Scenario *scenario.Scenario `json:"scenario"`
	// Scale multiplies every rate, and Slow every delay.
	Scale  float64        `json:"scale"`
	Slow   float64        `json:"slow"`
	Layout cluster.Layout `json:"layout"`
	// Verifiers are those that run. Only the first host has the file that they may come from.
	Verifiers []world.Verifier `json:"verifiers"`
	// Work is load.Work for each of those, at this scale.
	Work []float64 `json:"work"`
	// Gauges, by host, decide which spares play. LeftOut says whom they replaced.
	Gauges  map[string]Gauge `json:"-"`
	LeftOut []string         `json:"left_out,omitzero"`
	// RealZones says that the hosts really are as far apart as the zones, so the lab adds no delay between those.
	RealZones bool `json:"real_zones,omitzero"`
	// RealLinks has probes cross the links between hosts. Otherwise each verifier's own host plays the provers' end.
	RealLinks bool `json:"real_links,omitzero"`
	// Hosts start with the one that leads. The only host of a run on one machine has no name.
	Hosts []Host `json:"hosts"`
}

// Host is one machine of a run.
type Host struct {
	Name string `json:"name"`
	// Load says that it plays a share of the provers.
	Load bool `json:"load,omitzero"`
}

// NewPlan checks a scenario against the world, and returns its plan with no node placed yet.
func NewPlan(s *scenario.Scenario, scale, slow float64) (*Plan, error) {
	if !(scale > 0) || !(slow >= 1) || math.IsInf(scale+slow, 0) {
		return nil, errors.New("the scale must be above 0, and the slowing at least 1")
	}
	verifiers, err := world.Fleet(s.Fleet, s.Verifiers...)
	if err != nil {
		return nil, err
	}
	if _, err := world.MapNamed(s.Map); err != nil {
		return nil, err
	}
	if _, err := load.Regions(s); err != nil {
		return nil, err
	}
	p := &Plan{Scenario: s, Scale: scale, Slow: slow, Verifiers: verifiers, Layout: cluster.NewLayout(verifiers, s.Coordinators, s.Replicas)}
	p.Layout.Deal(s.Zones, len(p.backends()))
	if s.LedgerMbit > 0 {
		p.Layout.ThinLedger()
	}
	if err := errors.Join(faults.Check(s, p.Layout), s.CheckChores()); err != nil {
		return nil, err
	}
	for _, action := range scenario.Actions {
		for _, role := range p.rolesHit(action) {
			p.Layout.Allow(action, role)
		}
	}
	return p, p.sizeVerifiers()
}

// rolesHit lists the kinds of node that get a kind of fault.
func (p *Plan) rolesHit(action scenario.Action) []scenario.Role {
	var roles []scenario.Role
	for _, f := range p.Scenario.Faults {
		switch who, _ := scenario.ParseWho(f.Who); {
		case f.Do != action:
		case who.Zone != "":
			roles = append(roles, scenario.Coordinator, scenario.Replica)
		default:
			roles = append(roles, who.Role)
		}
	}
	slices.Sort(roles)
	return slices.Compact(roles)
}

func (p *Plan) loadHosts() []Host {
	return slices.DeleteFunc(slices.Clone(p.Hosts), func(h Host) bool { return !h.Load })
}

// length is from the start of the load until the last check is submitted and the last fault healed, if all goes well.
func (p *Plan) length() time.Duration {
	seconds := 0.0
	for _, stream := range p.Scenario.Load {
		seconds = max(seconds, p.Scenario.Seconds+stream.HoldSeconds)
	}
	for _, f := range p.Scenario.Faults {
		seconds = max(seconds, p.Scenario.End(f))
	}
	return scenario.Duration(seconds)
}
