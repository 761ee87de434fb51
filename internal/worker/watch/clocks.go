package watch

// The ledger's time goes back when clocks are set wrong, and when they are put right, and nothing says which it was. Time
// that has been counted stays so. This file keeps such a step from raising a flag, or hiding one.

import (
	"slices"

	"regioncheck/internal/ledger"
	"regioncheck/internal/worker/watch/serving"
)

// correction is a step back, to BackMs, that undid a leap ahead. The wrong dates were from FromMs to ToMs.
//
// The leap is on record as an outage, which the true time has yet to pass through. It excuses only what has a wrong date.
type correction struct {
	BackMs int64 `json:"back_ms"`
	FromMs int64 `json:"from_ms"`
	ToMs   int64 `json:"to_ms"`
}

// without returns the record with every correction applied but some.
func (record *outages) without(skipped []correction) *outages {
	view := *record
	view.all, view.byRegion, view.byKind = make([]outage, 0, len(record.recorded)), map[string]downtime{}, map[refusal]downtime{}
	for _, o := range record.recorded {
		if o.Undone != (correction{}) && !slices.Contains(skipped, o.Undone) {
			if o.ToMs = o.Undone.BackMs; o.ToMs < o.FromMs {
				continue
			}
		}
		o.Undone = correction{}
		view.all = append(view.all, o)
	}
	return &view
}

// at returns the record as it holds for a verdict or an edit with some date. Several leaps may have given that date.
func (record *outages) at(ms int64) *outages {
	var leaps []correction
	common := [2]int64{0, never}
	for _, c := range record.corrections {
		if c.FromMs <= ms && ms <= c.ToMs {
			leaps, common = append(leaps, c), [2]int64{max(common[0], c.FromMs), min(common[1], c.ToMs)}
		}
	}
	if len(leaps) == 0 {
		return record
	}
	if record.misdated[common] == nil {
		record.misdated[common] = record.without(leaps)
	}
	return record.misdated[common]
}

// backdated reports whether a verdict is dated before a time that had already come.
func (f *fold) backdated(saved ledger.Saved) bool { return saved.TimeMs < f.LatestMs-skewMs }

// countedMs is where a verdict lies in the accounts.
func (f *fold) countedMs(saved ledger.Saved) int64 {
	if f.backdated(saved) {
		return f.LatestMs
	}
	return saved.TimeMs
}

// corrected reports whether a time is from after the correction of a leap, to whose wrong dates the accounts have come.
func (f *fold) corrected(ms int64) bool {
	return slices.ContainsFunc(f.record.corrections, func(c correction) bool { return c.BackMs-skewMs <= ms && f.LatestMs <= c.ToMs })
}

// editedAt returns the time of the current edit for a server's slots and silence, and the outages to go with it. After a
// correction those go by the true time, while the accounts wait at the wrong one.
func (f *fold) editedAt() (ms int64, record *outages) {
	if ms = f.Edit.AtMs; ms < f.LatestMs-skewMs && f.corrected(ms) {
		return ms, f.record.at(ms)
	}
	return f.LatestMs, f.outages
}

// bridge comes before a check. If the clocks have gone back, it brings back no proof that has lapsed. If they then leap to
// where they had been, the time in between is not silence, and no proof lapses in it.
func (f *fold) bridge(s *server, m *memory, saved ledger.Saved) {
	if saved.TimeMs < m.CheckedMs {
		m.dropLapsed(s, f.outages.in(s.Region))
	}
	if !f.backdated(saved) && m.ReachedMs != 0 {
		m.skipAbsence(m.ReachedMs-m.CheckedMs, m.ReachedMs)
	}
	// After a correction no such leap is to come.
	if m.ReachedMs = 0; f.backdated(saved) && !f.corrected(saved.TimeMs) {
		m.ReachedMs = f.LatestMs
	}
}

// redate is for a status. A check or an enrolment that is dated in the future came before this epoch, so silence is counted
// from when that began. It changes m, which must be a copy, and returns the server to go with it.
func (f *fold) redate(s *server, m *memory, now ledger.Instant, head ledger.Head) *server {
	futureMs := max(now.Ms, head.TimeMs) + clockSlack.Milliseconds()
	if m.ReachedMs > futureMs {
		m.ReachedMs = 0
	}
	epochMs := serving.EpochMs(f.snapshot, now.Epoch)
	if epochMs == 0 {
		return s
	}
	m.ReachedMs = min(m.ReachedMs, epochMs) // Time that has passed in this epoch was not skipped.
	if m.CheckedMs > futureMs {
		m.Rejections = slices.Clone(m.Rejections)
		m.dropLapsed(s, f.record.at(m.CheckedMs).in(s.Region))
		m.CheckedMs = epochMs
	}
	checkedSince := m.CheckedMs != 0 && m.AwaitedMs == 0
	if s.SinceMs > futureMs || checkedSince && s.SinceMs > max(m.CheckedMs, epochMs) {
		s = new(*s)
		s.SinceMs = epochMs
	}
	return s
}
