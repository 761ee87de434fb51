package probe

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"regioncheck/api"
)

// A Step is what became of the checks at one rate.
type Step struct {
	Rate   float64 `json:"rate"`
	Held   bool    `json:"held"`
	Checks int     `json:"checks"`
	// Missed counts them by their endings.
	Missed    map[Ending]int `json:"missed"`
	Confirmed int            `json:"confirmed"`
	// P50Ms and P99Ms are of the waits of all that were neither refused nor failed, and PhaseP99Ms of each phase of those.
	P50Ms      float64            `json:"p50_ms"`
	P99Ms      float64            `json:"p99_ms"`
	PhaseP99Ms map[string]float64 `json:"phase_p99_ms"`
	// Problem is the commonest reason that was given for a miss.
	Problem string `json:"problem,omitzero"`

	fell bool
}

// A tally gathers a step's results.
type tally struct {
	plan           Plan
	planned        int
	leastConfirmed float64

	checks, missed, slow   int
	confirmed, unconfirmed int
	overloaded             bool
	endings                map[Ending]int
	problems               map[string]int
	waits                  []time.Duration
	phases                 [phases][]time.Duration
}

func (t *tally) add(r result) {
	if t.checks++; t.checks == 1 {
		t.endings, t.problems = map[Ending]int{}, map[string]int{}
	}
	if r.ending != OK {
		t.missed++
		t.endings[r.ending]++
	}
	if r.outcome == api.Confirmed {
		t.confirmed++
	} else if r.ending == OK {
		t.unconfirmed++
	}
	if r.ending == Refused || r.ending == Failed {
		problem, answered := errors.AsType[*api.Problem](r.err)
		t.overloaded = t.overloaded || answered && problem.Code == api.CodeOverloaded
		t.problems[r.err.Error()]++
		return
	}
	if r.wait > t.plan.P99 {
		t.slow++
	}
	t.waits = append(t.waits, r.wait)
	for p, took := range r.took {
		t.phases[p] = append(t.phases[p], took)
	}
}

// failed reports whether the step cannot hold, whatever becomes of its other checks.
func (t *tally) failed() bool {
	return t.overloaded || t.slow > t.planned/100 || float64(t.missed) > t.plan.MissedPerMillion*float64(t.planned)/1e6 || t.fell()
}

// fell reports whether too few will be confirmed. A missed check has its own limit, and does not count here.
func (t *tally) fell() bool {
	return float64(t.unconfirmed) > (1-t.leastConfirmed)*float64(t.planned)
}

func (s Step) confirmedShare() float64 { return float64(s.Confirmed) / float64(s.Checks) }

func (t *tally) step(rate float64) Step {
	s := Step{
		Rate: rate, Held: !t.failed(), Checks: t.checks, Missed: t.endings, Confirmed: t.confirmed, fell: t.fell(),
		P50Ms: percentileMs(t.waits, 50), P99Ms: percentileMs(t.waits, 99), PhaseP99Ms: map[string]float64{},
	}
	for p, took := range t.phases {
		s.PhaseP99Ms[Phase(p).String()] = percentileMs(took, 99)
	}
	if len(t.problems) > 0 {
		s.Problem = slices.MaxFunc(slices.Sorted(maps.Keys(t.problems)), func(a, b string) int { return cmp.Compare(t.problems[a], t.problems[b]) })
	}
	return s
}

// percentileMs returns the least duration that so many in a hundred are within. It sorts them.
func percentileMs(durations []time.Duration, percent int) float64 {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return float64(durations[(len(durations)*percent+99)/100-1].Microseconds()) / 1000
}

// full says what a step ran into. Only a refusal names a resource. Otherwise it goes by which phase has grown since the first step.
func (s Step) full(first Step) string {
	var grown [phases]float64
	for p := range phases {
		grown[p] = s.PhaseP99Ms[p.String()] - first.PhaseP99Ms[p.String()]
	}
	most := slices.Max(grown[:])
	switch {
	case s.Missed[Refused]+s.Missed[Failed] > 0:
		return s.Problem
	case s.Rate == first.Rate && s.Missed[Unmeasured] > 0:
		return "too few verifiers answer this machine"
	case s.Rate == first.Rate:
		return "nothing is known to be full, since the first rate was already too slow"
	case grown[Start] > most/10 && grown[Start] > 1: // A check waits for a core at every message, and this is only its first wait.
		return "probably this machine, which began its checks late"
	case s.fell:
		return "fewer were confirmed, so probably the verifiers, or this machine answers them late"
	case s.Missed[Unmeasured] > 0 || grown[Measure] == most:
		return "probably the verifiers, or the routes to them"
	case grown[Ask] > grown[Submit]/3: // An ask does not wait for the ledger.
		return "probably the coordinators, or the routes to them"
	default:
		return "probably the ledger, since only submissions grew slower"
	}
}
