package main

import "testing"

const decisionRule = "1 a decision follows from the verdict and the device"

// decide saves an INCONCLUSIVE that places the key within 30 km of Denver, for an ask with a limit of 50 km.
func (f *fake) decide(d *device, outsideKm float64, decision, doubt string) {
	c := f.measure(denver, ring...)
	c.Ask.NearKm, c.Ask.Device = 50, d
	f.save(c, "INCONCLUSIVE", func(v *claims) {
		v.NearKm, v.Decision, v.Doubt, v.MaxKmOutside, v.Within = 50, decision, doubt, &outsideKm, &circle{denver, 30}
	})
}

// confirmWith saves a CONFIRMED in Denver by the rule of discs, for an ask with a device at that place.
func (f *fake) confirmWith(at point, excluded bool, decision, doubt string) {
	c := f.measure(denver, ring...)
	c.Ask.NearKm, c.Ask.Device = 50, &device{at, 1}
	f.save(c, confirmed, func(v *claims) {
		v.NearKm, v.Decision, v.Doubt, v.MaxKmOutside, v.Within = 50, decision, doubt, new(0.0), &circle{denver, 30}
		v.Rule, v.Device.Excluded = discsRule, excluded
	})
}

// withNoAnchor saves a verdict for a challenge that was issued while every verifier inside was dead.
func (f *fake) withNoAnchor(reason string) {
	for _, name := range []string{"v1", "v2", "v3", "v4"} {
		f.Faults = append(f.Faults, fault{name, killed, 170 * second, 190 * second})
	}
	f.save(f.measure(denver, "v5", "v6"), "INCONCLUSIVE", func(v *claims) { v.Reason = reason })
}

func TestGoodDecisionsPass(t *testing.T) {
	f := newFake()
	f.withNoAnchor("verifiers_down")
	f.decide(&device{denver, 1}, 50, "near", "")
	f.decide(&device{denver, 1}, 51, "neither", "too_far")
	f.decide(&device{denver, 200}, 0, "neither", "device_vague")
	f.decide(&device{denver, denver.kmToBorder() - 0.1}, 0, "neither", "device_vague")
	f.decide(&device{centre, 1}, 0, "neither", "device_contradicted")
	f.decide(nil, 0, "neither", "no_device")
	f.confirmWith(denver, false, "confirmed", "")
	f.confirmWith(cheyenne, true, "neither", "device_outside")
	if found := judgeTrace(&f.trace); len(found.broken) > 0 {
		t.Error(found.broken)
	}
}

var decisionPlants = []violation{
	{decisionRule, func(f *fake) { f.decide(&device{denver, 1}, 0, "confirmed", "") }},
	{decisionRule, func(f *fake) { f.decide(&device{denver, 1}, 51, "near", "") }},
	{decisionRule, func(f *fake) { f.decide(&device{denver, 200}, 0, "near", "") }},
	{decisionRule, func(f *fake) { f.decide(&device{denver, denver.kmToBorder() + 0.01}, 0, "near", "") }},
	{decisionRule, func(f *fake) { f.decide(&device{centre, centre.km(denver) - 30.01}, 0, "near", "") }},
	{decisionRule, func(f *fake) { f.decide(&device{cheyenne, 1}, 0, "near", "") }},
	{decisionRule, func(f *fake) { f.decide(&device{centre, 1}, 0, "near", "") }},
	{decisionRule, func(f *fake) { f.decide(nil, 0, "near", "") }},
	{decisionRule, func(f *fake) { f.decide(&device{denver, 1}, 0, "neither", "too_far") }},
	{decisionRule, func(f *fake) { f.decide(&device{denver, 1}, 0, "", "") }},
	{decisionRule, func(f *fake) {
		f.save(f.measure(denver, ring...), confirmed, func(v *claims) { v.Decision = "confirmed" })
	}},
	{decisionRule, func(f *fake) { f.confirmWith(cheyenne, true, "confirmed", "device_outside") }},
	{"1 a position that two discs miss is excluded", func(f *fake) { f.confirmWith(cheyenne, false, "neither", "device_outside") }},
	{"1 a position that two discs miss is excluded", func(f *fake) { f.confirmWith(denver, true, "neither", "device_contradicted") }},
	{boundRule, func(f *fake) {
		c := f.measure(denver, ring...)
		c.Ask.Policy.MinVerifiers = 8
		f.save(c, "INCONCLUSIVE", func(v *claims) { v.Rule, v.MaxKmOutside = 3, new(50.0) })
	}},
	{"2 a verdict says when verifiers were down", func(f *fake) { f.withNoAnchor("too_few_verifiers") }},
	{"2 a verdict says when verifiers were down", func(f *fake) {
		f.save(f.measure(denver, ring...), confirmed, func(v *claims) { v.Reason = "verifiers_down" })
	}},
}
