package load

import (
	"context"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/check/history"
)

// measure plays a job's exchanges. A native prover on one host calls its spares by itself. A browser's connections, and
// the visits to stations, are made before a session starts. So spares that turn out to be wanted there get a second
// session once the first has ended, which is later than a real prover would call them.
func (g *Generator) measure(ctx context.Context, challenge *api.Challenge, j job) (measured, error) {
	g.config.Fleet.CountExchanges(challenge)
	if j.Cheater != nil { // It has nothing to lose by calling all.
		return g.reach(ctx, only(challenge, func(api.Target) bool { return true }), j, true)
	}
	first, foreseen := challenge, false
	if j.Browser {
		first = only(challenge, func(t api.Target) bool { return !t.Spare })
	} else if g.stations != nil {
		foreseen = slices.ContainsFunc(challenge.Verifiers, func(t api.Target) bool {
			v := g.config.Fleet.Find(t.ID)
			return v != nil && j.Path.FallsShort(v, &t)
		})
	}
	m, err := g.reach(ctx, first, j, foreseen)
	if err != nil || g.stations == nil && !j.Browser {
		return m, err
	}
	spares := sparesWanted(challenge, &m, j.Browser)
	if len(spares.Verifiers) == 0 {
		return m, nil
	}
	j.Returning = false // It has not called its spares lately.
	more, err := g.reach(ctx, spares, j, true)
	if err == nil {
		m.join(more)
		m.Crossed += more.Crossed
	}
	return m, err
}

// reach plays one session. A cheater that works on its reports needs them all in one place, and so has no stations.
func (g *Generator) reach(ctx context.Context, challenge *api.Challenge, j job, visitSpares bool) (measured, error) {
	if !g.usesStations(j) {
		return g.lines.play(ctx, challenge, j)
	}
	return g.stations.visit(ctx, challenge, j, visitSpares)
}

func (g *Generator) usesStations(j job) bool {
	return g.stations != nil && !j.altersReports()
}

// only returns a challenge with some of its targets, of which none is then a spare.
func only(challenge *api.Challenge, keep func(api.Target) bool) *api.Challenge {
	part := *challenge
	part.Verifiers = nil
	for _, t := range challenge.Verifiers {
		if keep(t) {
			t.Spare = false
			part.Verifiers = append(part.Verifiers, t)
		}
	}
	return &part
}

// sparesWanted returns the spares that are surely unused, if another verifier failed or fell short. A browser would
// need new connections, and so calls them only after a failure. A used one would go on with its first exchange, or
// repeat its report, and the second session's record would lack the probes.
func sparesWanted(challenge *api.Challenge, first *measured, browser bool) *api.Challenge {
	var room [api.MaxVerifiers]timing
	reports := room[:0]
	for _, b := range first.Submissions[0].Reports {
		r, _ := wire.ParseReport(b) // the session has accepted it
		reports = append(reports, timing{r.Verifier, r.Status, r.RTT})
	}
	reportOf := func(id string) timing {
		if i := slices.IndexFunc(reports, func(r timing) bool { return r.verifier == id }); i >= 0 {
			return reports[i]
		}
		return timing{}
	}
	troubled := slices.ContainsFunc(challenge.Verifiers, func(t api.Target) bool {
		r := reportOf(t.ID)
		return !t.Spare && !r.status.Timed() || !browser && t.NeededMicros > 0 && r.rtt > time.Duration(t.NeededMicros)*time.Microsecond
	})
	return only(challenge, func(t api.Target) bool {
		probed := func(l history.Link) bool { return l.Verifier == t.ID }
		return troubled && t.Spare && reportOf(t.ID).status == 0 && !slices.ContainsFunc(first.Links, probed) && !slices.Contains(first.unheard, t.ID)
	})
}

// timing is what a prover reads in a report.
type timing struct {
	verifier string
	status   wire.Status
	rtt      time.Duration
}
