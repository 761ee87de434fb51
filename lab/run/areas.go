package run

import (
	"cmp"
	"math"
	"slices"

	"regioncheck/lab/cluster"
	"regioncheck/lab/load"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

// plannedLoad is the share of its cores that a verifier is sized to use at the peak.
const plannedLoad = 0.25

// sizeVerifiers says how many cores an operator would give each verifier.
func (p *Plan) sizeVerifiers() error {
	work, err := load.Work(p.Scenario, p.Verifiers)
	for i, cores := range work {
		node := slices.IndexFunc(p.Layout, func(n cluster.Node) bool { return n.Name == p.Verifiers[i].ID })
		p.Work = append(p.Work, cores*p.Scale)
		p.Layout[node].Cores = int(math.Ceil(p.Work[i] / plannedLoad))
	}
	return err
}

// verifierCores is about what a verifier uses of a virtual machine that it shares with dozens of others. Its first few
// hundred exchanges a second each wake it, and later ones share its turns. journal/lab-lines.md has the fit.
func verifierCores(work float64) float64 {
	const idle, waking, wokenBy, serving = 0.035, 0.07, 0.04, 0.35
	return idle + waking*(1-math.Exp(-work/wokenBy)) + serving*work
}

// stationLines is how many delay lines keep the exchanges of that much work on time.
func stationLines(work float64) float64 { return 0.6 * work }

// Need is what a host's verifiers are expected to take at the peak.
type Need struct {
	Verifiers int
	// Cores are theirs, and Lines the cores that their station needs too.
	Cores, Lines float64
}

// NeedOf returns a host's.
func (p *Plan) NeedOf(host string) (need Need) {
	for i, node := range p.Layout.Of(scenario.Verifier) {
		if node.Host == host {
			need = Need{need.Verifiers + 1, need.Cores + verifierCores(p.Work[i]), need.Lines + stationLines(p.Work[i])}
		}
	}
	return need
}

// weighed is a verifier that has no host yet.
type weighed struct {
	world.Verifier
	cost float64
}

// areas divides the verifiers that have no host into n areas that need about as many cores. A check's verifiers are then on two
// or three hosts, and not on five. It returns each one's area, by its id.
func (p *Plan) areas(n int) map[string]int {
	var rest []weighed
	for i, node := range p.Layout.Of(scenario.Verifier) {
		if node.Host == "" {
			rest = append(rest, weighed{p.Verifiers[i], verifierCores(p.Work[i]) + stationLines(p.Work[i])})
		}
	}
	of := map[string]int{}
	divide(rest, 0, min(n, len(rest)), of)
	return of
}

// divide gives the verifiers to n areas, numbered from first, by halving them across their longer side.
func divide(verifiers []weighed, first, n int, of map[string]int) {
	if n <= 1 {
		for _, v := range verifiers {
			of[v.ID] = first
		}
		return
	}
	// sortBy returns the spread, without the outlying fifths.
	sortBy := func(place func(weighed) float64) float64 {
		slices.SortStableFunc(verifiers, func(a, b weighed) int { return cmp.Compare(place(a), place(b)) })
		return place(verifiers[len(verifiers)*4/5]) - place(verifiers[len(verifiers)/5])
	}
	north := func(v weighed) float64 { return v.Position.Lat }
	shrink := math.Cos(verifiers[0].Position.Lat * math.Pi / 180)
	if sortBy(north) > sortBy(func(v weighed) float64 { return shrink * v.Position.Lon }) {
		sortBy(north)
	}
	half, wanted := n/2, 0.0
	for _, v := range verifiers {
		wanted += v.cost * float64(half) / float64(n)
	}
	cut := 0
	for ; cut < len(verifiers)-(n-half) && (cut < half || wanted > verifiers[cut].cost/2); cut++ {
		wanted -= verifiers[cut].cost
	}
	divide(verifiers[:cut], first, half, of)
	divide(verifiers[cut:], first+half, n-half, of)
}
