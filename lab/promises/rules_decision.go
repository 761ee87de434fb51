package main

import (
	"math"
	"slices"
)

const verifiersDown = "verdicts with a signed distance while every verifier inside was down"

func decided(decision string) string { return "decisions " + decision }

// discsRule is the first by which a device is tested against each disc, and a doubt outweighs CONFIRMED.
const discsRule = 5

// signedDevice is what a verdict adds to its ask's device.
type signedDevice struct {
	Excluded bool `json:"excluded"`
}

// judgeExclusion requires that a device is signed as excluded if two discs miss it, and only then.
func (f *findings) judgeExclusion(c *check, s *saved, discs []disc) {
	const roundingKm = 0.2
	surely, perhaps := 0, 0
	if d := c.Ask.Device; d != nil && s.Rule >= discsRule && s.Within != nil {
		for _, one := range discs {
			gap := d.Position.km(one.centre) - one.radiusKm - d.AccuracyKm
			if gap > roundingKm {
				surely++
			}
			if gap > -roundingKm {
				perhaps++
			}
		}
	}
	if s.Device.Excluded && perhaps < 2 || !s.Device.Excluded && surely >= 2 {
		f.breaks("1 a position that two discs miss is excluded", "%s has %v, with %v", s.Challenge, s.Device.Excluded, discs)
	}
}

// stopsConfirmed reports whether a doubt outweighs CONFIRMED. These asks have no flags, dates or previous verdicts.
func stopsConfirmed(doubt string) bool {
	return doubt == "device_outside" || doubt == "device_contradicted"
}

// judgeDecision holds a signed decision to the tables of docs/northline.md.
func (f *findings) judgeDecision(c *check, v *claims) {
	const rule = "1 a decision follows from the verdict and the device"
	if c.Ask.NearKm == 0 {
		if v.Decision != "" || v.Doubt != "" {
			f.breaks(rule, "%s has %q, though its ask had no near_km", v.Challenge, v.Decision)
		}
		return
	}
	f.seen[decided(v.Decision)]++
	surely, perhaps := doubtsOf(c.Ask, v)
	var holds bool
	switch v.Decision {
	case "confirmed":
		holds = v.Outcome == confirmed && (v.Doubt == "" || slices.Contains(perhaps, v.Doubt)) &&
			(v.Rule < discsRule || !stopsConfirmed(v.Doubt) && !slices.ContainsFunc(surely, stopsConfirmed))
	case "near":
		holds = v.Outcome != confirmed && v.Doubt == "" && len(surely) == 0
	case "neither":
		holds = slices.Contains(perhaps, v.Doubt) && (v.Outcome != confirmed || v.Rule >= discsRule && stopsConfirmed(v.Doubt))
	}
	if !holds || v.NearKm != c.Ask.NearKm {
		f.breaks(rule, "%s is %s and %q with doubt %q, where the causes are %v", v.Challenge, v.Outcome, v.Decision, v.Doubt, perhaps)
	}
}

// doubtsOf gives the doubts whose causes surely hold, and all whose causes may. This check can only overstate
// how far inside a device is, so a doubt may come a little early, and never late.
func doubtsOf(a ask, v *claims) (surely, perhaps []string) {
	// add takes the margin, in km, by which the cause holds.
	add := func(doubt string, margin float64) {
		if margin > 0 {
			surely = append(surely, doubt)
		}
		if margin > -borderStepKm {
			perhaps = append(perhaps, doubt)
		}
	}
	certain := math.Inf(1)
	switch {
	case v.Reason == "address_mismatch":
		add("other_address", certain)
	case v.MaxKmOutside == nil:
		add("unmeasured", certain)
	case *v.MaxKmOutside > a.NearKm:
		add("too_far", certain)
	}
	d := a.Device
	if d == nil {
		add("no_device", certain)
		return surely, perhaps
	}
	depth := d.Position.kmToBorder()
	if !d.Position.inside() {
		add("device_outside", certain)
	} else {
		add("device_outside", -depth)
		add("device_vague", d.AccuracyKm-depth)
	}
	if v.Outcome == rejected || v.Device.Excluded {
		add("device_contradicted", certain)
	} else if v.Within != nil {
		add("device_contradicted", d.Position.km(v.Within.Centre)-v.Within.RadiusKm-d.AccuracyKm)
	}
	return surely, perhaps
}

// judgeCause requires the reason of docs/judge.md for a challenge that was issued while no verifier could be its anchor.
func (f *findings) judgeCause(c *check, v *claims) {
	const rule = "2 a verdict says when verifiers were down"
	if v.Reason == "verifiers_down" && v.Outcome != "INCONCLUSIVE" {
		f.breaks(rule, "%s is %s", v.Challenge, v.Outcome)
	}
	if slices.Contains(c.Ask.Policy.Waive, waiveAnchor) {
		return
	}
	for name, place := range verifierPlaces {
		if place.inside() && !slices.ContainsFunc(f.Faults, func(fault fault) bool {
			return fault.Node == name && fault.Kind == killed && fault.From+noticeWithin < c.earliest() && c.Asked.Ended < fault.To
		}) {
			return
		}
	}
	if !slices.Contains([]string{"verifiers_down", "outside", "address_mismatch", "discs_disagree", "data_not_proven"}, v.Reason) {
		f.breaks(rule, "%s is %s, for %q", v.Challenge, v.Outcome, v.Reason)
	} else if v.Reason == "verifiers_down" && v.MaxKmOutside != nil {
		f.seen[verifiersDown]++
	}
}
