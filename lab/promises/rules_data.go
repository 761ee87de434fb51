package main

import "slices"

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

const (
	slotsAsked = "verdicts of servers with data"
	// slotLength is the least in docs/data.md, which is what checkInterval gives.
	slotLength = 5 * second
)

func (c *check) ofASlot() bool { return c.ByAgent && c.Ask.Data != "" }

// earliest gives the first instant at which the challenge may be dated. A slot's is dated a second before its moment, which may be at the slot's start.
func (c *check) earliest() instant {
	if c.ofASlot() {
		return c.Asked.Sent - slotLength - second
	}
	return c.Asked.Sent
}

// judgeSlots allows a server with data, however often it asks, no more verdicts than it has had slots.
func (f *findings) judgeSlots() {
	asked := map[string][]instant{}
	for _, c := range f.Checks {
		if c.ofASlot() && (f.savedBy[c.Challenge.ID] != nil || f.lost[c.Challenge.ID]) {
			f.seen[slotsAsked]++
			asked[c.Ask.Subject] = append(asked[c.Ask.Subject], c.Asked.Ended)
		}
	}
	for server, times := range asked {
		// The first and the last slot are not whole.
		slots := int((slices.Max(times)-slices.Min(times))/slotLength) + 2
		if len(times) > slots {
			f.breaks("1 a server with data has one challenge in each slot", "%s had %d in %d", server, len(times), slots)
		}
	}
}
