package watch

import (
	"slices"

	"regioncheck/api"
	"regioncheck/internal/worker/watch/state"
)

// account adds up one day of one version of a server. Its size does not depend on how often the server is checked, or changes state.
type account struct {
	// FromMs is when it begins. 0.2.0 did not keep it, and had one account for all of an enrolment's versions.
	FromMs    int64            `json:"from_ms,omitzero"`
	Labels    []string         `json:"labels,omitzero"`
	Spells    []spell          `json:"spans"`
	Checks    int              `json:"checks,omitzero"`
	Confirmed int              `json:"confirmed,omitzero"`
	Slots     state.SlotCounts `json:"slots,omitzero"`
	// Confirmation is its last.
	Confirmation state.Citation `json:"confirmation,omitzero"`
}

// spell is all of a day's time with one standing. Only a flagged one has the fields after Ms.
type spell struct {
	state.Standing
	Ms        int64          `json:"ms"`
	FromMs    int64          `json:"from_ms,omitzero"`
	ToMs      int64          `json:"to_ms,omitzero"`
	Stretches int            `json:"stretches,omitzero"`
	Cited     state.Citation `json:"cited,omitzero"`
}

// add takes in the server's next stretch, on a day whose verdicts are those after a number.
func (a *account) add(next state.Stretch, m *state.Server, after uint64) {
	i := slices.IndexFunc(a.Spells, func(s spell) bool { return s.Standing == next.Standing })
	if i < 0 {
		i = len(a.Spells)
		a.Spells = append(a.Spells, spell{Standing: next.Standing})
	}
	s := &a.Spells[i]
	s.Ms += next.ToMs - next.FromMs
	if !next.Flagged() {
		return
	}
	if s.Stretches == 0 {
		s.FromMs = next.FromMs
	}
	if next.State != api.StateOutside {
		if s.Stretches == 0 {
			s.Cited = m.Last.Cited
		}
	} else if rejection, _ := m.Proofs.Find(state.Outside); s.Cited.Seq <= after && rejection.Cited.Seq > s.Cited.Seq {
		s.Cited = rejection.Cited // A statement of this day alone can cite only one from it.
	}
	if s.ToMs != next.FromMs {
		s.Stretches++
	}
	s.ToMs = next.ToMs
}
