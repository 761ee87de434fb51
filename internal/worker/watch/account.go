package watch

import (
	"slices"

	"regioncheck/api"
	"regioncheck/internal/worker/watch/compact"
	"regioncheck/internal/worker/watch/state"
)

// account adds up one day of one version of a server. Its size does not depend on how often the server is checked, or changes state.
type account struct {
	// FromMs is when it begins. 0.2.0 did not keep it, and had one account for all of an enrolment's versions.
	FromMs int64 `json:"from_ms,omitzero"`
	// Labels are as accountLabels gives them.
	Labels    []string `json:"labels,omitzero"`
	Spells    []spell  `json:"spans"`
	Checks    int      `json:"checks,omitzero"`
	Confirmed int      `json:"confirmed,omitzero"`
	// Slots are only in days under earlier rules, and Measured only in the others.
	Slots    excusedSlots `json:"slots,omitzero"`
	Measured *measured    `json:"measured,omitzero"`
	// Confirmation is its last.
	Confirmation state.Citation `json:"confirmation,omitzero"`
}

// accounts are by version, which begins with the stamp.
type accounts = compact.Table[account, *account]

// Code makes it a compact.Value.
func (a *account) Code(c *compact.Coder) {
	codeLabels(c, &a.Labels)
	c.Time(&a.FromMs)
	for i := range compact.List(c, &a.Spells) {
		s := &a.Spells[i]
		compact.Text(c, &s.State)
		compact.Text(c, &s.Cause)
		compact.Int(c, &s.Ms)
		c.Time(&s.FromMs)
		c.Time(&s.ToMs)
		compact.Int(c, &s.Stretches)
		s.Cited.Code(c)
	}
	for _, count := range [...]*int{&a.Checks, &a.Confirmed, &a.Slots.Counted, &a.Slots.Slow, &a.Slots.Missed} {
		compact.Int(c, count)
	}
	a.Confirmation.Code(c)
	if compact.Tail(c, &a.Measured) {
		a.Measured.code(c)
	}
}

func codeLabels(c *compact.Coder, labels *[]string) {
	for i := range compact.List(c, labels) {
		compact.Text(c, &(*labels)[i])
	}
}

// labelsOfAccount are the start of its record.
type labelsOfAccount []string

// Code only reads.
func (l *labelsOfAccount) Code(c *compact.Coder) {
	codeLabels(c, (*[]string)(l))
	c.SkipRest()
}

// have reports whether a statement for a label, or for none, covers the account.
func (l *labelsOfAccount) have(label string) bool { return label == "" || slices.Contains(*l, label) }

// spell is all of a day's time with one standing. Only a flagged one has the fields after Ms, and is an incident.
// Under earlier rules the standings were alerts. Now they are what was measured, and proofs that last no time.
type spell struct {
	state.Standing
	Ms        int64          `json:"ms"`
	FromMs    int64          `json:"from_ms,omitzero"`
	ToMs      int64          `json:"to_ms,omitzero"`
	Stretches int            `json:"stretches,omitzero"`
	Cited     state.Citation `json:"cited,omitzero"`
}

// slotsUncounted marks an account with data, under earlier rules, that has time in which no slots were counted. It is a spell
// of no length and no incident, since release 0.7.0 keeps that and could read no new field.
var slotsUncounted = state.Standing{State: api.StateUnprovable, Cause: "slots_uncounted"}

// add takes in the server's next stretch, and returns the spell that has it.
func (a *account) add(next state.Stretch) *spell {
	i := slices.IndexFunc(a.Spells, func(s spell) bool { return s.Standing == next.Standing })
	if i < 0 {
		i = len(a.Spells)
		a.Spells = append(a.Spells, spell{Standing: next.Standing})
	}
	s := &a.Spells[i]
	s.Ms += next.ToMs - next.FromMs
	if !next.Flagged() {
		return s
	}
	if s.Stretches == 0 {
		s.FromMs = next.FromMs
	}
	if s.ToMs != next.FromMs {
		s.Stretches++
	}
	s.ToMs = next.ToMs
	return s
}

func (a *account) addCheck(v *state.Verdict) {
	a.Checks++
	if v.Outcome == api.Confirmed {
		a.Confirmed++
		a.Confirmation = v.Cited
	}
}
