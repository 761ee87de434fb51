package watch

// This file writes a progress as release 0.5.1 did, so that tests can read one.

import (
	"sort"
	"time"

	"regioncheck/internal/worker/watch/state"
)

func (f *fold) legacy() *legacyProgress {
	l := &legacyProgress{f.Seq, f.Edit, make(map[string]*legacyMemory, f.Memories.Len()), f.Today, f.SettledMs, f.LatestMs}
	for stamp, s := range f.enrolments {
		l.Memories[stamp] = legacyOf(f.peek(s), f.outagesOf(s))
	}
	for stamp, m := range f.Memories.All() {
		if l.Memories[stamp] == nil {
			l.Memories[stamp] = legacyOf(m, f.outages.For("", stamp))
		}
	}
	return l
}

func legacyOf(m *state.Server, x *state.Outages) *legacyMemory {
	l := &legacyMemory{
		Challenge: m.Last.Cited.Challenge, Seq: m.Last.Cited.Seq, Spoiled: m.Last.Spoiled, Disputed: m.Last.Disputed, NoData: m.Last.NoData,
		SettledMs: m.AtMs, RemovedMs: m.RemovedMs,
		CheckedMs: m.Pace.CheckedMs, IntervalMs: m.Pace.IntervalMs, WakesMs: m.Pace.WakesMs, ResumesMs: m.Pace.GraceMs,
		ConfirmedMs: m.Confirmation.AtMs, ConfirmedEveryMs: m.Confirmation.ForMs / state.Patience, ConfirmedIn: m.Confirmation.Border,
		TermsEnded: m.Confirmation.AtMs != 0 && m.Confirmation.ForMs == 0,
		Site:       m.Site.Home, Left: m.Site.Left, Place: m.Site.Seen, Refuted: m.Site.Refuted,
		Address: m.Site.Address, AddressMs: m.Site.AddressMs, AddressConfirmed: m.Site.AddressConfirmed,
		Trips: m.Trips, OwnUsual: m.Trips.Usual.Second, Peers: m.Neighbours.Usual, Shared: m.Neighbours.Shared, Slots: legacySlots{Score: m.Score},
	}
	if m.Pace.Fresh {
		l.AwaitedMs = m.Pace.HeardMs
	} else if m.Pace.HeardMs > m.Pace.CheckedMs {
		l.ReachedMs = m.Pace.HeardMs
	}
	if m.Site.Left != nil {
		l.OwnUsual, l.LeftUsual = state.Reading{}, l.OwnUsual
	}
	l.Slots.DoneMs = 0
	if m.Score.DoneMs != 0 {
		slots := state.SlotsOf(m.Terms.Enrolment, time.Duration(m.Terms.IntervalMs)*time.Millisecond)
		l.Slots.Slot, l.Slots.LengthMs = slots.At(m.Score.DoneMs)-1, slots.LengthMs
	}
	for _, p := range m.Proofs {
		l.addProof(p, x)
	}
	return l
}

// addProof dates a proof so that the service has worked for its age since.
func (l *legacyMemory) addProof(p state.Proof, x *state.Outages) {
	atMs := p.AtMs + int64(sort.Search(int(l.CheckedMs-p.AtMs), func(laterMs int) bool {
		fromMs := p.AtMs + int64(laterMs)
		return l.CheckedMs-fromMs-x.DownMs(fromMs, l.CheckedMs) <= p.AgeMs
	}))
	if p.LastsMs > state.ProofLasts*l.IntervalMs {
		l.LongerMs, l.LongerUntilMs = max(l.LongerMs, p.LastsMs/state.ProofLasts), max(l.LongerUntilMs, atMs)
	}
	switch p.Kind {
	case state.Outside:
		l.OutsideMs, l.RejectedIn, l.Rejection = atMs, p.Border, p.Cited
	case state.Overruled:
		l.Rejections = append(l.Rejections, legacyRejection{p.Border, atMs, p.Cited})
	case state.ConfirmedAway:
		l.ConfirmedAway = true
	default:
		for _, dated := range l.datedProofs() {
			if dated.kind == p.Kind {
				*dated.atMs = atMs
			}
		}
	}
}

// datedProofs are those that have a field each.
func (l *legacyMemory) datedProofs() []datedProof {
	return []datedProof{
		{state.Elsewhere, &l.ElsewhereMs}, {state.Mismatch, &l.MismatchMs},
		{state.TwoPlaces, &l.TwoPlacesMs}, {state.BeforeEdit, &l.OldFlagMs}, {state.Shared, &l.SharedMs},
	}
}

type datedProof struct {
	kind state.Kind
	atMs *int64
}
