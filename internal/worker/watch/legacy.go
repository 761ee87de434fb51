package watch

// This file reads a progress that a release up to 0.5.1 stored.

import (
	"cmp"
	"net/netip"
	"time"

	"regioncheck/api"
	"regioncheck/internal/worker/watch/state"
)

type legacyProgress struct {
	Seq       uint64                   `json:"seq"`
	Edit      mark                     `json:"edit,omitzero"`
	Memories  map[string]*legacyMemory `json:"memories"`
	Today     day                      `json:"today"`
	SettledMs int64                    `json:"settled_ms"`
	LatestMs  int64                    `json:"latest_ms,omitzero"`
}

// legacyMemory dates each proof, which stands while the last check is within ten intervals of that.
type legacyMemory struct {
	Challenge string `json:"challenge"`
	Seq       uint64 `json:"seq,omitzero"`
	Spoiled   bool   `json:"spoiled,omitzero"`
	Disputed  bool   `json:"disputed,omitzero"`
	NoData    int    `json:"no_data,omitzero"`
	SettledMs int64  `json:"settled_ms,omitzero"`
	RemovedMs int64  `json:"removed_ms,omitzero"`

	CheckedMs  int64 `json:"checked_ms"`
	ReachedMs  int64 `json:"reached_ms,omitzero"`
	AwaitedMs  int64 `json:"awaited_ms,omitzero"`
	IntervalMs int64 `json:"interval_ms,omitzero"`
	WakesMs    int64 `json:"wakes_ms,omitzero"`
	ResumesMs  int64 `json:"resumes_ms,omitzero"`

	ConfirmedMs      int64      `json:"confirmed_ms,omitzero"`
	ConfirmedEveryMs int64      `json:"confirmed_every_ms,omitzero"`
	ConfirmedIn      state.Hash `json:"confirmed_in,omitzero"`
	TermsEnded       bool       `json:"terms_ended,omitzero"`
	ConfirmedAway    bool       `json:"confirmed_away,omitzero"`

	OutsideMs     int64             `json:"outside_ms,omitzero"`
	OverruledMs   int64             `json:"overruled_ms,omitzero"`
	Rejection     state.Citation    `json:"rejection,omitzero"`
	RejectedIn    state.Hash        `json:"rejected_in,omitzero"`
	Rejections    []legacyRejection `json:"rejections,omitempty"`
	ElsewhereMs   int64             `json:"elsewhere_ms,omitzero"`
	MismatchMs    int64             `json:"mismatch_ms,omitzero"`
	TwoPlacesMs   int64             `json:"two_places_ms,omitzero"`
	OldFlagMs     int64             `json:"old_flag_ms,omitzero"`
	SharedMs      int64             `json:"shared_ms,omitzero"`
	LongerMs      int64             `json:"longer_ms,omitzero"`
	LongerUntilMs int64             `json:"longer_until_ms,omitzero"`

	Site             *api.Point     `json:"site,omitzero"`
	Left             *api.Point     `json:"left,omitzero"`
	Place            state.Sighting `json:"place,omitzero"`
	Address          netip.Addr     `json:"address,omitzero"`
	AddressMs        int64          `json:"address_ms,omitzero"`
	AddressConfirmed bool           `json:"address_confirmed,omitzero"`
	Refuted          bool           `json:"refuted,omitzero"`

	// Trips has the same fields, but for Usual, which this one hides.
	state.Trips
	OwnUsual  state.Reading `json:"usual,omitzero"`
	LeftUsual state.Reading `json:"left_usual,omitzero"`
	Peers     state.Reading `json:"peers,omitzero"`
	Shared    bool          `json:"shared,omitzero"`
	Slots     legacySlots   `json:"slots,omitzero"`
}

type legacyRejection struct {
	In    state.Hash     `json:"in"`
	AtMs  int64          `json:"at_ms"`
	Cited state.Citation `json:"cited,omitzero"`
}

// legacySlots has the number of the last slot in place of DoneMs.
type legacySlots struct {
	state.Score
	Slot     int64 `json:"slot,omitzero"`
	LengthMs int64 `json:"length_ms,omitzero"`
}

// outline returns as much of the progress as says which versions of servers it needs.
func (l *legacyProgress) outline() progress {
	p := progress{Seq: l.Seq, Edit: l.Edit, Memories: memories{}.Empty(), Today: l.Today, SettledMs: l.SettledMs, LatestMs: l.LatestMs}
	for stamp, m := range l.Memories {
		p.Memories.Set(stamp, &state.Server{RemovedMs: m.RemovedMs})
	}
	return p
}

// fillIn gives an outline its memories.
func (l *legacyProgress) fillIn(p *progress, t *timeline, outages *state.OutageIndex) {
	for stamp, old := range l.Memories {
		s := cmp.Or(t.enrolments[stamp], t.ended[stamp], &server{Stamp: stamp})
		m := old.migrated(s, outages.For(s.Region, stamp))
		if drawn, enrolled := t.borders[s.Region]; enrolled && m.Confirmation.Border == (state.Hash{}) { // 0.4.0 did not keep it.
			if b := drawn.since(max(m.AtMs, p.Today.FromMs))[0]; old.ConfirmedMs >= max(b.fromMs, 1) {
				m.Confirmation.Border = b.Hash
			}
		}
		p.Memories.Set(stamp, m)
	}
}

func (l *legacyMemory) migrated(s *server, x *state.Outages) *state.Server {
	termsMs := cmp.Or(s.Interval().Milliseconds(), l.IntervalMs, api.DefaultInterval.Milliseconds())
	intervalMs := cmp.Or(l.IntervalMs, termsMs)
	m := &state.Server{
		AtMs: max(l.SettledMs, l.CheckedMs), RemovedMs: l.RemovedMs, Trips: l.Trips, Score: l.Slots.Score,
		Pace: state.Pace{
			CheckedMs: l.CheckedMs, HeardMs: max(l.CheckedMs, l.ReachedMs, l.AwaitedMs), Fresh: l.CheckedMs == 0 || l.AwaitedMs != 0,
			IntervalMs: intervalMs, WakesMs: l.WakesMs, GraceMs: l.ResumesMs,
		},
		Confirmation: state.Confirmation{AtMs: l.ConfirmedMs, Border: l.ConfirmedIn},
		Last:         state.LastCheck{Cited: state.Citation{Challenge: l.Challenge, Seq: l.Seq}, Spoiled: l.Spoiled, Disputed: l.Disputed, NoData: l.NoData},
		Site: state.Site{
			Home: l.Site, Left: l.Left, Seen: l.Place, Address: l.Address, AddressMs: l.AddressMs, AddressConfirmed: l.AddressConfirmed,
			Refuted: l.Refuted || l.ConfirmedAway || l.OutsideMs+l.ElsewhereMs+l.OldFlagMs != 0,
		},
		Neighbours: state.Neighbours{Usual: l.Peers, Shared: l.Shared},
	}
	m.Pace.HeardMs = cmp.Or(m.Pace.HeardMs, s.SinceMs, l.SettledMs)
	if l.ConfirmedMs != 0 && !l.TermsEnded {
		m.Confirmation.ForMs = state.Patience * min(termsMs, cmp.Or(l.ConfirmedEveryMs, intervalMs))
	}
	m.Trips.Usual.Second = l.OwnUsual
	if l.Left != nil {
		m.Trips.Usual.Second = l.LeftUsual
	}
	if slots := state.SlotsOf(s.Stamp, time.Duration(termsMs)*time.Millisecond); l.Slots.LengthMs == slots.LengthMs {
		m.Score.DoneMs = slots.Start(l.Slots.Slot + 1)
	}
	lastsMs := func(atMs int64) int64 {
		if atMs <= l.LongerUntilMs {
			return state.ProofLasts * max(intervalMs, l.LongerMs)
		}
		return state.ProofLasts * intervalMs
	}
	if l.Place.AtMs != 0 {
		m.Site.Seen.LastsMs = lastsMs(l.Place.AtMs)
	}
	for _, p := range l.proofs() {
		p.AgeMs = max(0, l.CheckedMs-p.AtMs-x.DownMs(p.AtMs, l.CheckedMs))
		p.LastsMs = lastsMs(p.AtMs)
		confirmedSince := !m.Site.Refuted || l.ConfirmedMs >= p.AtMs
		if p.AtMs != 0 && (p.AgeMs <= p.LastsMs || p.IsRejection() && !confirmedSince) {
			m.Proofs = append(m.Proofs, p)
		}
	}
	return m
}

// proofs includes those that have lapsed, and with no AtMs those that it lacks.
func (l *legacyMemory) proofs() (all []state.Proof) {
	for _, r := range l.Rejections {
		all = append(all, state.Proof{Kind: state.Overruled, AtMs: r.AtMs, Border: r.In, Cited: r.Cited})
	}
	last := state.Proof{Kind: state.Outside, AtMs: l.OutsideMs, Border: l.RejectedIn, Cited: l.Rejection}
	if l.OutsideMs == 0 {
		last.Kind, last.AtMs = state.Overruled, l.OverruledMs
	}
	all = append(all, last)
	if l.ConfirmedAway {
		all = append(all, state.Proof{Kind: state.ConfirmedAway, AtMs: l.ConfirmedMs})
	}
	return append(all,
		state.Proof{Kind: state.Elsewhere, AtMs: l.ElsewhereMs}, state.Proof{Kind: state.Mismatch, AtMs: l.MismatchMs},
		state.Proof{Kind: state.TwoPlaces, AtMs: l.TwoPlacesMs}, state.Proof{Kind: state.BeforeEdit, AtMs: l.OldFlagMs},
		state.Proof{Kind: state.Shared, AtMs: l.SharedMs})
}
