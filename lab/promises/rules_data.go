package main

const dataConfirmed = "clients " + dataInside + " confirmed"

// judgeData checks that a verdict says what was proven, and that data which is not inside is never confirmed.
func (f *findings) judgeData(c *check, v *claims) {
	proof := "key"
	if c.Ask.Data != "" {
		proof = "data"
	}
	if v.Proof != proof || v.Data != c.Ask.Data {
		f.breaks("1 a verdict says what was proven", "%s has the proof %q of %q, for an ask of %q", v.Challenge, v.Proof, v.Data, c.Ask.Data)
	}
	switch {
	case c.Ask.Data == "" || v.Outcome != confirmed:
	case c.Kind == dataInside:
		f.seen[dataConfirmed]++
	default:
		f.breaks("1 moved data is never confirmed", "%s: %s", v.Challenge, c.Kind)
	}
}
