package main

import "slices"

func cheatWorked(kind string) string { return "clients " + kind + " confirmed under a waiver" }

// guarded says that docs/judge.md promises a true verdict, given the check's policy and its cheats.
func (f *findings) guarded(c *check) bool {
	p, copies, liars := c.Ask.Policy, len(c.Holders) > 1, 0
	for _, e := range c.Exchanges {
		if f.lies(e) {
			liars++
		}
	}
	switch {
	case liars > 1:
		return false
	case copies && liars == 1:
		return p.TwoAnchors
	case copies:
		return !slices.Contains(p.Waive, waiveAnchor)
	}
	return liars == 0 || !slices.Contains(p.Waive, waiveLiar)
}

// judgeTruth holds a verdict against where the key really was. Each figure must be true of some holder.
func (f *findings) judgeTruth(c *check, v *claims) {
	some := func(holds func(point) bool) bool { return slices.ContainsFunc(c.Holders, holds) }
	if !slices.Equal(slices.Sorted(slices.Values(v.Waived)), c.Ask.Policy.Waive) {
		f.breaks("1 a verdict names its waivers", "%s has %v for %v", v.Challenge, v.Waived, c.Ask.Policy.Waive)
	}
	// No waiver makes REJECTED easier.
	if v.Outcome == rejected && !some(func(p point) bool { return !p.inside() }) {
		f.breaks("2 nobody inside is rejected", "%s: a %s at %v", v.Challenge, c.Kind, c.Holders)
	}
	cheated := v.Outcome == confirmed && !some(point.inside)
	if !f.guarded(c) {
		if cheated && len(c.Ask.Policy.Waive) > 0 {
			f.seen[cheatWorked(c.Kind)]++
		}
		return
	}
	if cheated {
		f.breaks("1 nobody outside is confirmed", "%s: a %s at %v", v.Challenge, c.Kind, c.Holders)
	}
	if v.Within != nil && !some(func(p point) bool { return v.Within.Centre.km(p) <= v.Within.RadiusKm }) ||
		v.MaxKmOutside != nil && !some(func(p point) bool { return p.inside() || p.kmToBorder()-borderStepKm <= *v.MaxKmOutside }) ||
		v.MinKmInside != nil && !some(func(p point) bool { return p.inside() && p.kmToBorder() >= *v.MinKmInside }) {
		f.breaks("2 a verdict's bounds hold the prover", "%s: a %s at %v", v.Challenge, c.Kind, c.Holders)
	}
}

const boundRule = "2 a bound has the verifiers that were asked for"

// judgeProof checks that a CONFIRMED or a REJECTED has the evidence that its policy needs. An overlap that the border does
// not enter is wholly on one side, and an anchor or the prover's true position tells which.
func (f *findings) judgeProof(c *check, s *saved, counted []string, discs []disc) {
	id, wanted, anchors := c.Challenge.ID, c.Ask.Policy, 1
	if wanted.TwoAnchors {
		anchors = 2
	}
	if s.Rule >= 3 && s.MaxKmOutside != nil && len(counted) < wanted.MinVerifiers {
		f.breaks(boundRule, "%s: %v", id, counted)
	}
	switch s.Outcome {
	case confirmed:
		f.judgeCount(c, counted)
	case rejected:
		wanted.Waive = nil
	default:
		return
	}
	if borderEnters(discs) {
		f.breaks("2 ambiguity never confirms", "%s is %s, and the border enters %v", id, s.Outcome, discs)
	}
	for i, d := range discs {
		if !slices.Contains(wanted.Waive, waiveLiar) && borderEnters(slices.Delete(slices.Clone(discs), i, i+1)) {
			f.breaks("1 a proof survives a liar", "%s is %s, and rests on %v", id, s.Outcome, d)
		}
		if d.centre.inside() == (s.Outcome == confirmed) && !borderEnters([]disc{d}) {
			anchors--
		}
	}
	if anchors > 0 && !slices.Contains(wanted.Waive, waiveAnchor) {
		f.breaks("1 a proof has its anchors", "%s is %s, with %v", id, s.Outcome, discs)
	}
}

func (f *findings) judgeCount(c *check, counted []string) {
	metros := map[string]bool{}
	for _, name := range counted {
		metros[verifierPlaces[name].metro] = true
	}
	if len(counted) < max(4, c.Ask.Policy.MinVerifiers) || len(metros) < 3 {
		f.breaks("2 too few verifiers never confirm", "%s: %v", c.Challenge.ID, counted)
	}
	if !surrounded(counted) {
		f.breaks("1 the verifiers surround the region", "%s: %v", c.Challenge.ID, counted)
	}
}
