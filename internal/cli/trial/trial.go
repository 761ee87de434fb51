// Package trial compares a tenant's verdicts with what its present location check said of the same subjects, so that it
// can see what it would have refused before it refuses anybody. Its memory does not grow with the number of verdicts.
package trial

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/protocol/decision"
	"regioncheck/internal/protocol/record"
)

// mostListed is how many ids a report gives for each kind of disagreement in a region.
const mostListed = 5

// usualLimits are the choices of near_km that a report weighs.
var usualLimits = []float64{
	0, 25, 50, 100, 150, 200, 300, 400, 500, 750, 1000, 1250, 1500, 1750, 2000, 2250, 2500, 2750, 3000, 3500, 4000, 4500,
	5000, 5500, 6000, 7000, 8000, 10_000, 15_000, api.MaxNearKm,
}

// A Check is what a comparison needs of one verdict.
type Check struct {
	Challenge, Region string
	Network           api.Network
	Decision          api.Decision
	Doubt             api.Doubt
	Reference         api.Reference
	// LeastKm is the least near_km at which it would have been taken. It is infinite if there is none.
	LeastKm  float64
	TCPGapMs *float64
}

// DoubtStale is the doubt of a check that would have been taken, but whose life was over when it was saved, as it can be at
// the border. It is a gate's code for that, and no verdict has it.
const DoubtStale api.Doubt = "stale"

// CheckOf returns what a gate would have made of a record that was saved at that time, or false if its ask had neither
// near_km nor a reference. The gate has the ask's limit, or nearKm if that is set.
func CheckOf(rec *record.Record, savedMs int64, nearKm *float64) (Check, bool) {
	terms := &rec.Challenge
	if terms.NearKm == nil && terms.Reference == "" {
		return Check{}, false
	}
	f := rec.Finding()
	stale := f.LifeSeconds != nil && max(savedMs, terms.IssuedMs)/1000 >= terms.IssuedMs/1000+*f.LifeSeconds
	decide := func(km float64) (api.Decision, api.Doubt) {
		decided, doubt := decision.Of(&f, rec.Limits(km), f.Device)
		if stale && decided != api.DecisionNeither {
			return api.DecisionNeither, DoubtStale
		}
		return decided, doubt
	}
	c := Check{Challenge: f.Challenge, Region: strings.Clone(f.Region), Network: f.Network, Reference: f.Reference, LeastKm: math.Inf(1)}
	c.TCPGapMs = f.TCPGapMs
	c.Decision, c.Doubt = decide(api.MaxNearKm)
	switch c.Decision {
	case api.DecisionConfirmed:
		c.LeastKm = 0
	case api.DecisionNear:
		c.LeastKm = decision.BoundKm(&f)
	case api.DecisionNeither:
	}
	if limit := cmp.Or(nearKm, f.NearKm); limit != nil {
		c.Decision, c.Doubt = decide(*limit)
	}
	return c, true
}

// Disagrees reports whether one of the two checks would take the subject, and the other would not.
func (c *Check) Disagrees() bool {
	return c.Reference != "" && (c.Reference == api.ReferencePass) == (c.Decision == api.DecisionNeither)
}

// Report is the comparison of a period.
type Report struct {
	Tenant string    `json:"tenant"`
	From   time.Time `json:"from"`
	To     time.Time `json:"to"`
	// NearKm is the limit by which all were decided again, if they were.
	NearKm *float64 `json:"near_km,omitzero"`
	// Verdicts is how many were read. LeftOut is how many of them were erased, or had neither near_km nor a reference.
	Verdicts int       `json:"verdicts"`
	LeftOut  int       `json:"left_out"`
	Regions  []*Region `json:"regions"`
}

// Counts are a number of checks, and how many of them the reference passed and failed.
type Counts struct {
	Checks int `json:"checks"`
	Passed int `json:"reference_passed"`
	Failed int `json:"reference_failed"`
}

func (c *Counts) add(reference api.Reference) {
	switch c.Checks++; reference {
	case api.ReferencePass:
		c.Passed++
	case api.ReferenceFail:
		c.Failed++
	}
}

// Region is the comparison for one region, or for one kind of network in it.
type Region struct {
	Region  string      `json:"region"`
	Network api.Network `json:"network,omitzero"`
	Counts
	// Confirmed, Near and Neither are shares of the checks, from 0 to 1. Decisions splits them by their doubts.
	Confirmed float64   `json:"confirmed"`
	Near      float64   `json:"near"`
	Neither   float64   `json:"neither"`
	Decisions []Decided `json:"decisions"`
	// Refused are those that the reference passed and that are neither. Taken are those that it failed and that are confirmed or near.
	Refused Disagreements `json:"refused"`
	Taken   Disagreements `json:"taken"`
	Limits  []Limit       `json:"limits"`
	// Suggested is the lowest limit at which the distance refuses at most 2% of the reference's passes. It needs 50 that some limit takes.
	Suggested *Limit `json:"suggested,omitzero"`
	// TCPGapMs is the lowest max_tcp_gap_ms that 99% of the passes with a gap meet. It needs 100 of those, and is at most 500.
	TCPGapMs int `json:"tcp_gap_ms,omitzero"`
	// Networks has the checks whose asks named one.
	Networks []*Region `json:"networks,omitempty"`
}

// A suggested limit is a multiple of stepKm, at which at most one in spared is refused.
const stepKm, spared = 50, 50

const widestGapMs = 500

// Decided counts the checks that have one decision and one doubt.
type Decided struct {
	Decision api.Decision `json:"decision"`
	Doubt    api.Doubt    `json:"doubt,omitzero"`
	Counts
}

// Disagreements are some checks, with the ids of the first few.
type Disagreements struct {
	Count      int      `json:"count"`
	Challenges []string `json:"challenges"`
}

// Limit is what one choice of near_km would have done.
type Limit struct {
	NearKm float64 `json:"near_km"`
	// PassesRefused is how many of the reference's passes it refuses, and FailsTaken how many of its fails it takes.
	// The shares are of all its passes and of all its fails, and are zero if there were none.
	PassesRefused      int     `json:"passes_refused"`
	PassesRefusedShare float64 `json:"passes_refused_share"`
	FailsTaken         int     `json:"fails_taken"`
	FailsTakenShare    float64 `json:"fails_taken_share"`
}

// A Tally adds up checks.
type Tally struct {
	limits []float64
	groups map[group]*groupTally
}

// A group with no network has all of its region's checks.
type group struct {
	region  string
	network api.Network
}

type groupTally struct {
	Region
	// firstTaken counts, for each limit, the checks that it takes and no lower one does. The last counts those that none takes.
	// byStep is the same for each multiple of stepKm, without those.
	firstTaken []Counts
	byStep     [api.MaxNearKm/stepKm + 1]Counts
	// gaps counts the passes by their gap, in whole milliseconds. The last has all that are wider.
	gaps [widestGapMs + 2]int
}

// NewTally returns a tally of the usual limits, and of nearKm too if that is set.
func NewTally(nearKm *float64) *Tally {
	limits := slices.Clone(usualLimits)
	if nearKm != nil {
		limits = append(limits, *nearKm)
		slices.Sort(limits)
	}
	return &Tally{slices.Compact(limits), map[group]*groupTally{}}
}

// Add counts one check.
func (t *Tally) Add(c *Check) {
	t.addTo(group{region: c.Region}, c)
	if c.Network != "" {
		t.addTo(group{c.Region, c.Network}, c)
	}
}

func (t *Tally) addTo(g group, c *Check) {
	r := t.groups[g]
	if r == nil {
		r = &groupTally{Region: Region{Region: g.region, Network: g.network}, firstTaken: make([]Counts, len(t.limits)+1)}
		t.groups[g] = r
	}
	if c.TCPGapMs != nil && c.Reference == api.ReferencePass {
		r.gaps[int(min(math.Ceil(*c.TCPGapMs), widestGapMs+1))]++
	}
	if c.LeastKm <= api.MaxNearKm {
		r.byStep[int(math.Ceil(c.LeastKm/stepKm))].add(c.Reference)
	}
	r.add(c.Reference)
	limit, _ := slices.BinarySearch(t.limits, c.LeastKm)
	r.firstTaken[limit].add(c.Reference)
	i := slices.IndexFunc(r.Decisions, func(d Decided) bool { return d.Decision == c.Decision && d.Doubt == c.Doubt })
	if i < 0 {
		i, r.Decisions = len(r.Decisions), append(r.Decisions, Decided{Decision: c.Decision, Doubt: c.Doubt})
	}
	r.Decisions[i].add(c.Reference)
	if !c.Disagrees() {
		return
	}
	kind := &r.Taken
	if c.Decision == api.DecisionNeither {
		kind = &r.Refused
	}
	if kind.Count++; kind.Count <= mostListed {
		kind.Challenges = append(kind.Challenges, c.Challenge)
	}
}

// Regions returns the comparison so far for each region, in the order of their names.
func (t *Tally) Regions() (regions []*Region) {
	byName := func(a, b group) int {
		return cmp.Or(cmp.Compare(a.region, b.region), cmp.Compare(a.network, b.network))
	}
	for _, g := range slices.SortedFunc(maps.Keys(t.groups), byName) {
		r := t.groups[g].sum(t.limits)
		if g.network == "" {
			regions = append(regions, r)
			continue
		}
		whole := regions[len(regions)-1]
		whole.Networks = append(whole.Networks, r)
	}
	return regions
}

func (g *groupTally) sum(limits []float64) *Region {
	r := g.Region
	r.Decisions = slices.SortedFunc(slices.Values(r.Decisions), func(a, b Decided) int {
		return cmp.Or(cmp.Compare(a.Decision, b.Decision), b.Checks-a.Checks, cmp.Compare(a.Doubt, b.Doubt))
	})
	decided := map[api.Decision]int{}
	for _, d := range r.Decisions {
		decided[d.Decision] += d.Checks
	}
	r.Confirmed, r.Near = share(decided[api.DecisionConfirmed], r.Checks), share(decided[api.DecisionNear], r.Checks)
	r.Neither = share(decided[api.DecisionNeither], r.Checks)
	limit := Limit{PassesRefused: r.Passed}
	for i, km := range limits {
		limit = g.raise(limit, km, g.firstTaken[i])
		r.Limits = append(r.Limits, limit)
	}
	r.Suggested = g.suggest(limit.PassesRefused)
	r.TCPGapMs = g.usualGapMs()
	return &r
}

func (g *groupTally) usualGapMs() int {
	all, over := 0, 0
	for _, count := range g.gaps {
		all += count
	}
	if all < 100 || g.gaps[widestGapMs+1] > all/100 {
		return 0
	}
	for ms := widestGapMs + 1; ms > 1; ms-- {
		if over += g.gaps[ms]; over > all/100 {
			return ms
		}
	}
	return 1
}

// raise returns a limit that takes some more checks than a lower one.
func (g *groupTally) raise(lower Limit, km float64, more Counts) Limit {
	refused, taken := lower.PassesRefused-more.Passed, lower.FailsTaken+more.Failed
	return Limit{km, refused, share(refused, g.Passed), taken, share(taken, g.Failed)}
}

// suggest is given how many passes are refused whatever the limit.
func (g *groupTally) suggest(always int) *Limit {
	if g.Passed-always < spared {
		return nil
	}
	limit := Limit{PassesRefused: g.Passed}
	for step := 0; step == 0 || limit.PassesRefused-always > g.Passed/spared; step++ {
		limit = g.raise(limit, float64(step*stepKm), g.byStep[step])
	}
	return &limit
}

func share(part, whole int) float64 { return float64(part) / float64(max(whole, 1)) }
