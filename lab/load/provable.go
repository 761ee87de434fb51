package load

import (
	"cmp"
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

// MarkProvable says of each check whether the whole fleet, on that prover's links and without load, could confirm it
// under the default rule. The fleet is without the verifiers whose probes are blocked when the check is due. Those
// that have any of the other faults then are left out for NeedsFaulty.
func (g *Generator) MarkProvable(checks []history.Check, faults ...history.Fault) {
	faults = slices.DeleteFunc(slices.Clone(faults), func(f history.Fault) bool { return g.config.Fleet.Find(f.Node) == nil })
	blocked := slices.DeleteFunc(slices.Clone(faults), func(f history.Fault) bool { return f.Do != string(scenario.BlockProbes) })
	type prover struct {
		region, without string
		lat, lon        float64
		browser         bool
	}
	// A prover that checks again has the answer of its first check.
	first, firsts := map[prover]int{}, make([]int, len(checks))
	for i := range checks {
		p := prover{checks[i].Region, hitWhenDue(&checks[i], blocked) + "," + hitWhenDue(&checks[i], faults), checks[i].Lat, checks[i].Lon, checks[i].Browser}
		if _, seen := first[p]; !seen {
			first[p] = i
		}
		firsts[i] = first[p]
	}
	parallel.Each(checks, func(i int, check *history.Check) {
		if firsts[i] != i {
			return
		}
		check.Provable = g.provable(check, strings.Fields(hitWhenDue(check, blocked))...)
		if faulty := hitWhenDue(check, faults); check.Provable && faulty != "" {
			check.NeedsFaulty = !g.provable(check, strings.Fields(faulty)...)
		}
	})
	for i := range checks {
		checks[i].Provable = checks[firsts[i]].Provable
		checks[i].NeedsFaulty = checks[firsts[i]].NeedsFaulty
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

func (g *Generator) provable(check *history.Check, without ...string) bool {
	r, err := world.Region(check.Region)
	if err != nil || check.Kind != history.Honest {
		return false
	}
	path := g.path(geo.Point{Lat: check.Lat, Lon: check.Lon})
	path.Browser = check.Browser
	return g.wholeFleet(r, path, without) == api.Confirmed
}

// WholeFleet returns the outcome that the reports of all verifiers would give an honest prover, without load.
func (g *Generator) WholeFleet(r *region.Region, at geo.Point) api.Outcome {
	return g.wholeFleet(r, g.path(at), nil)
}

func (g *Generator) wholeFleet(r *region.Region, path link.Path, without []string) api.Outcome {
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
