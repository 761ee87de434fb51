package history

// This file tests promises 1 and 2: verdicts against where provers really were and what was done to verifiers. It shares
// no code with the judge beyond distance and bearing, so that one bug cannot hide in both.

import (
	"math"
	"slices"

	"regioncheck/internal/geo"
	"regioncheck/lab/run/scenario"
)

const (
	minVerifiers = 4
	minMetros    = 3
	// noticedPauseMs is twice the stall that a verifier must notice in itself.
	noticedPauseMs = 100
	// noticedDeathMs is ample time for a coordinator to miss a dead verifier's heartbeats.
	noticedDeathMs = 2000
)

// got looks at what was returned as well as what was saved, since either could be the wrong one.
func (c *Check) got(outcome string, saved *Verdict) bool {
	return saved != nil && saved.Outcome == outcome || slices.ContainsFunc(c.Answers, func(a Answer) bool { return a.Outcome == outcome })
}

func (r *Record) verifyOutcomes(found *Violations) {
	for i, saved := range r.Saved {
		c := &r.Checks[i]
		if c.got(Confirmed, saved) && c.Kind != Honest && !c.hidden() {
			found.Add(CheaterConfirmed, "%s: %s at %.5f,%.5f was confirmed in %s", c.Challenge, c.Kind, c.Lat, c.Lon, c.Region)
		}
		if c.Kind == Honest && c.got(Rejected, saved) {
			found.Add(HonestRejected, "%s: a prover at %.5f,%.5f was rejected from %s", c.Challenge, c.Lat, c.Lon, c.Region)
		}
		if saved != nil && (saved.Proof == "data") != c.Data {
			found.Add(WrongProof, "%s: the verdict's proof is %q, though the ask's data was %t", c.Challenge, saved.Proof, c.Data)
		}
		if saved != nil && saved.Outcome != Confirmed && saved.Reason == "" {
			found.Add(NoReason, "%s: %s with no reason", c.Challenge, saved.Outcome)
		}
	}
}

func (r *Record) verifyEvidence(found *Violations) {
	faults := map[string][]Fault{}
	for _, f := range r.Faults {
		faults[f.Node] = append(faults[f.Node], f)
	}
	var counted []string
	for i, saved := range r.Saved {
		if saved == nil {
			continue
		}
		counted = counted[:0]
		for _, m := range saved.Evidence.Measurements {
			if m.Counted {
				counted = append(counted, m.Verifier)
				r.verifyCounted(&r.Checks[i], m, faults[m.Verifier], found)
			}
		}
		if saved.Outcome == Confirmed {
			r.verifyQuorum(saved, counted, found)
		}
	}
}

func (r *Record) verifyCounted(c *Check, m Measurement, faults []Fault, found *Violations) {
	link := c.Link(m.Verifier)
	if link == nil {
		found.Add(NeverMeasured, "%s: %s counted, but never probed this %s prover", c.Challenge, m.Verifier, c.Kind)
		return
	}
	if slices.Contains(c.Liars, m.Verifier) {
		return
	}
	if float64(m.RTTUs) < link.InjectedUs {
		found.Add(ShortRoundTrip, "%s: %s counted %d µs, but %.1f µs were injected", c.Challenge, m.Verifier, m.RTTUs, link.InjectedUs)
	}
	km := math.Inf(1)
	for _, holder := range c.holders() {
		km = min(km, geo.DistanceKm(r.Sites[m.Verifier].Position, holder))
	}
	if km > m.RadiusKm {
		found.Add(DiscMissesProver, "%s: %s's disc is %.1f km, but the prover was %.1f km away", c.Challenge, m.Verifier, m.RadiusKm, km)
	}
	for _, f := range faults {
		if r.spoils(f, c, link) {
			found.Add(FaultyCounted, "%s: %s counted, though its exchange (%.1f to %.1f ms) met a %s (%.1f to %.1f ms)",
				c.Challenge, m.Verifier, link.ProbeMs, link.ReportMs, f.Do, f.FromMs, f.ToMs)
		}
	}
}

// spoils says whether a verifier's fault must have voided its exchange.
func (r *Record) spoils(f Fault, c *Check, link *Link) bool {
	earliest, latest := f.FromMs-r.SkewMs, f.FromMs+r.SkewMs
	action := scenario.Action(f.Do)
	if action == scenario.SlowDisk || action == scenario.Lie {
		return false
	}
	if action != scenario.CutFromCoordinators && c.IssuedMs > latest && link.ReportMs < f.ToMs-r.SkewMs {
		return true // The verifier was away for the whole exchange.
	}
	if action == scenario.BlockProbes || link.ProbeMs >= earliest && action != scenario.CutFromCoordinators {
		return false
	}
	longGone := c.FirstSentMs() > latest+noticedDeathMs
	if action != scenario.Pause && !action.Cuts() {
		return longGone // The run that measured had long been dead when the reports were judged.
	}
	if action == scenario.Pause && f.ToMs-f.FromMs >= noticedPauseMs && link.ReportMs > f.ToMs {
		return true // The exchange was open when the pause began, and closed only after it.
	}
	// It was still silent when the reports were judged. Once it is back, a coordinator that has restarted cannot know.
	verdict := c.Verdict()
	return longGone && verdict != nil && verdict.GotMs < f.ToMs-r.SkewMs
}

func (r *Record) verifyQuorum(v *Verdict, counted []string, found *Violations) {
	slices.Sort(counted)
	counted = slices.Compact(counted)
	metros := make([]string, 0, 8)
	bearings := make([]float64, 0, 8)
	for _, verifier := range counted {
		site := r.Sites[verifier]
		if !slices.Contains(metros, site.Metro) {
			metros = append(metros, site.Metro)
		}
		bearings = append(bearings, math.Mod(geo.Bearing(r.Centres[v.Region], site.Position)+360, 360))
	}
	if len(counted) < minVerifiers || len(metros) < minMetros {
		found.Add(ConfirmedOnTooFew, "%s: confirmed by %d verifiers in %d metros", v.Challenge, len(counted), len(metros))
		return
	}
	slices.Sort(bearings)
	gap := bearings[0] + 360 - bearings[len(bearings)-1]
	for i := 1; i < len(bearings); i++ {
		gap = max(gap, bearings[i]-bearings[i-1])
	}
	if gap >= 180 {
		found.Add(ConfirmedFromASide, "%s: confirmed with a gap of %.0f° around the centre of %s", v.Challenge, gap, v.Region)
	}
}
