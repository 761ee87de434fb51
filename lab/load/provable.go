package load

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"strings"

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
	return g.wholeFleet(r, path, without) == api.Confirmed
}

// WholeFleet returns the outcome that the reports of all verifiers would give an honest prover, without load.
func (g *Geography) WholeFleet(r *region.Region, at geo.Point) api.Outcome {
	return g.wholeFleet(r, g.path(at), nil)
}

func (g *Geography) wholeFleet(r *region.Region, path link.Path, without []string) api.Outcome {
	fleet := g.config.Fleet
	all := make([]judge.Measurement, 0, fleet.Len())
	for i := range fleet.Len() {
		v := fleet.At(i)
		if slices.Contains(without, v.ID) {
			continue
		}
		all = append(all, judge.Measurement{
			Metro: v.Metro, Position: v.Position, ErrorKm: v.ErrorKm, RTT: path.TypicalRoundTrip(v), Addr: netip.IPv6Loopback(),
		})
	}
	slices.SortFunc(all, func(a, b judge.Measurement) int { return cmp.Compare(a.RTT, b.RTT) })
	rule := api.Policy{Anchor: true, SurviveLiar: true}
	return judge.Judge(judge.Input{Region: r, Speed: judge.DefaultSpeed / g.config.Slow, Policy: rule, Valid: all}).Outcome
}

// path returns an honest prover's links. They follow from its position, so that a history line is enough to find them.
func (g *Geography) path(at geo.Point) link.Path {
	seed := link.Mix(link.Mix(g.config.Seed, math.Float64bits(at.Lat)), math.Float64bits(at.Lon))
	return link.Path{Map: g.delays, Position: at, Seed: seed, Slow: g.config.Slow}
}
