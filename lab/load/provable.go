package load

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/parallel"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/region"
	"regioncheck/lab/check/history"
	"regioncheck/lab/link"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

// mostKnown bounds the provers whose prospects are remembered.
const mostKnown = 1 << 21

// Geography knows each prover's links, and what they allow it to prove.
type Geography struct {
	config Config
	delays world.Map
	// known belongs to MarkProvable, since a prover that checks again has the prospects of its first check.
	known map[situation]*prospects
}

type situation struct {
	region, without string
	lat, lon        float64
	browser         bool
}

type prospects struct{ provable, needsFaulty bool }

// NewGeography needs only the fleet, the map, the slowing and the seed.
func NewGeography(config Config) (*Geography, error) {
	config.Slow = cmp.Or(config.Slow, 1)
	delays, err := world.MapNamed(cmp.Or(config.Map, "fibre"))
	return &Geography{config: config, delays: delays, known: map[situation]*prospects{}}, err
}

// MarkProvable says of each check whether the whole fleet, on that prover's links and without load, could confirm it
// under the default rule. The fleet is without the verifiers whose probes are blocked when the check is due. Those
// that have any of the other faults then are left out for NeedsFaulty. Calls must not overlap.
func (g *Geography) MarkProvable(checks []history.Check, faults ...history.Fault) {
	faults = slices.DeleteFunc(slices.Clone(faults), func(f history.Fault) bool { return g.config.Fleet.Find(f.Node) == nil })
	blocked := slices.DeleteFunc(slices.Clone(faults), func(f history.Fault) bool { return f.Do != string(scenario.BlockProbes) })
	if len(g.known) > mostKnown {
		clear(g.known)
	}
	var unknown []int
	all := make([]*prospects, len(checks))
	for i := range checks {
		c := &checks[i]
		s := situation{c.Region, hitWhenDue(c, blocked) + "," + hitWhenDue(c, faults), c.Lat, c.Lon, c.Browser}
		if g.known[s] == nil {
			g.known[s] = new(prospects)
			unknown = append(unknown, i)
		}
		all[i] = g.known[s]
	}
	parallel.Each(unknown, func(_ int, i *int) {
		check, p := &checks[*i], all[*i]
		p.provable = g.provable(check, strings.Fields(hitWhenDue(check, blocked))...)
		if faulty := hitWhenDue(check, faults); p.provable && faulty != "" {
			p.needsFaulty = !g.provable(check, strings.Fields(faulty)...)
		}
	})
	for i, p := range all {
		checks[i].Provable = p.provable
		checks[i].NeedsFaulty = p.needsFaulty
	}
}

// hitWhenDue returns the names of the faults' victims at that moment, each after a space.
func hitWhenDue(check *history.Check, faults []history.Fault) string {
	var names strings.Builder
	for _, f := range faults {
		if f.FromMs <= check.StartMs && check.StartMs < f.ToMs {
			names.WriteString(" " + f.Node)
		}
	}
	return names.String()
}

func (g *Geography) provable(check *history.Check, without ...string) bool {
	r, err := world.Region(check.Region)
	if err != nil || check.Kind != history.Honest {
		return false
	}
	path := g.path(geo.Point{Lat: check.Lat, Lon: check.Lon})
	path.Browser = check.Browser
	return confirms(g.wholeFleet(r, path, without))
}

// confirms is judge.Confirms for hundreds of true reports, fastest first. More true reports never undo a confirmation,
// and there is none without an anchor, so few provers need the whole fleet to be judged.
func confirms(all judge.Input) bool {
	for _, metros := range []int{6, 24} {
		some := all
		some.Valid = nearest(all.Valid, metros)
		if judge.Confirms(some) {
			return true
		}
	}
	return mayAnchor(all) && judge.Confirms(all)
}

// nearest returns the first n reports, and the first of each of the next n metros.
func nearest(all []judge.Measurement, n int) []judge.Measurement {
	some := make([]judge.Measurement, 0, 2*n)
	for i := 0; i < len(all) && len(some) < 2*n; i++ {
		if i < n || !slices.ContainsFunc(some, func(m judge.Measurement) bool { return m.Metro == all[i].Metro }) {
			some = append(some, all[i])
		}
	}
	return some
}

// mayAnchor is false if no disc comes near to lying wholly inside the region.
func mayAnchor(in judge.Input) bool {
	const doubtKm = 1
	return slices.ContainsFunc(in.Valid, func(m judge.Measurement) bool {
		radius := judge.RadiusKm(m.RTT, in.Speed, m.ErrorKm) - doubtKm
		if radius > in.Region.ReachKm() {
			return false
		}
		site := in.Region.Site(m.Position)
		return site.Inside && radius <= site.BorderKm
	})
}

// WholeFleet returns the outcome that the reports of all verifiers would give an honest prover, without load.
func (g *Geography) WholeFleet(r *region.Region, at geo.Point) api.Outcome {
	return judge.Judge(g.wholeFleet(r, g.path(at), nil)).Outcome
}

func (g *Geography) wholeFleet(r *region.Region, path link.Path, without []string) judge.Input {
	fleet := g.config.Fleet
	type trip struct { // It is quicker to sort than a measurement.
		to  int
		rtt time.Duration
	}
	trips := make([]trip, 0, fleet.Len())
	for i := range fleet.Len() {
		if v := fleet.At(i); !slices.Contains(without, v.ID) {
			trips = append(trips, trip{i, path.TypicalRoundTrip(v)})
		}
	}
	slices.SortFunc(trips, func(a, b trip) int { return cmp.Compare(a.rtt, b.rtt) })
	all := make([]judge.Measurement, len(trips))
	for i, t := range trips {
		v := fleet.At(t.to)
		all[i] = judge.Measurement{Metro: v.Metro, Position: v.Position, ErrorKm: v.ErrorKm, RTT: t.rtt, Addr: netip.IPv6Loopback()}
	}
	rule := api.Policy{Anchor: true, SurviveLiar: true}
	return judge.Input{Region: r, Speed: judge.DefaultSpeed / g.config.Slow, Policy: rule, Valid: all}
}

// path returns an honest prover's links. They follow from its position, so that a history line is enough to find them.
func (g *Geography) path(at geo.Point) link.Path {
	seed := link.Mix(link.Mix(g.config.Seed, math.Float64bits(at.Lat)), math.Float64bits(at.Lon))
	return link.Path{Map: g.delays, Position: at, Seed: seed, Slow: g.config.Slow}
}
