package watch

// A new key, region, position or kind of proof starts a new enrolment, and so does enrolling a name again after its
// removal. The old enrolment's confirmations do not count for the new one. The evidence against it does, or a host
// could avoid every flag by editing its servers. This file moves that evidence across, also from a verdict that is saved
// only after the edit.

import (
	"cmp"
	"net/netip"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/geo"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/record"
)

// carried is the part of a server's memory that edits write.
type carried struct {
	// AwaitedMs is set until the first check of a new enrolment. Silence is counted from then, and not from the edit.
	AwaitedMs int64 `json:"awaited_ms,omitzero"`
	// OldFlagMs dates a flag whose cause was about something that an edit has since replaced, such as the region.
	OldFlagMs int64 `json:"old_flag_ms,omitzero"`
	// SharedMs dates a shared address that an edit of either server has hidden, until its address is next seen.
	SharedMs int64 `json:"shared_ms,omitzero"`
	// Refuted says that it has not been confirmed since a proof against its site, which has lapsed.
	Refuted bool `json:"refuted,omitzero"`
	// Site is where the server was enrolled before small corrections of its position. It keeps its neighbours from there.
	Site *api.Point `json:"site,omitzero"`
	// Left is where it was last confirmed, if it has been moved away since, and LeftUsual its usual reading there.
	Left      *api.Point `json:"left,omitzero"`
	LeftUsual reading    `json:"left_usual,omitzero"`
	// Proofs up to LongerUntilMs lapse by the interval LongerMs, which an edit shortened at that time.
	LongerMs      int64 `json:"longer_ms,omitzero"`
	LongerUntilMs int64 `json:"longer_until_ms,omitzero"`
	// RemovedMs is when the server was removed, if it was.
	RemovedMs int64 `json:"removed_ms,omitzero"`
}

// site returns the position by which the server is grouped with its neighbours.
func (m *memory) site(s *server) api.Point { return *cmp.Or(m.Site, &s.Position) }

// flag returns the cause for which the server's checks flagged it when it was last heard from.
func (m *memory) flag(s *server, down downtime) (cause api.Cause, isFlagged bool) {
	state, cause := stateOf(s, m, &circumstances{nowMs: m.heardMs(s), down: down, peers: m.Peers})
	return cause, flagged(state, cause)
}

// reenrol turns the memory of an enrolment into that of the next one with the same name.
func (m *memory) reenrol(old, next *server, down downtime, nowMs int64) {
	cause, wasFlagged := m.flag(old, down)
	provenMs, site := max(m.CheckedMs, m.OutsideMs, m.ElsewhereMs, m.OldFlagMs), m.site(old)
	moved := geo.DistanceKm(geo.Point(site), geo.Point(next.Position)) > api.SiteErrorKm

	// The time for which it was removed is a gap in statements, and not silence.
	awayMs := nowMs - cmp.Or(m.RemovedMs, nowMs)
	if m.AwaitedMs = m.heardMs(old) + awayMs; m.WakesMs != 0 {
		m.WakesMs += awayMs
	}
	m.RemovedMs, m.SettledMs, m.Site = 0, nowMs, &site
	m.ConfirmedMs, m.ConfirmedAway, m.ConfirmedEveryMs = 0, false, 0
	m.Spoiled, m.Disputed = false, false
	// A statement can cite a verdict only for the enrolment that it was made under.
	m.Challenge, m.Seq, m.Rejection = "", 0, citation{}
	for i := range m.Rejections {
		m.Rejections[i].Cited = citation{}
	}

	if next.Region != old.Region {
		m.OutsideMs, m.OverruledMs = 0, max(m.OverruledMs, m.OutsideMs)
	}
	if next.Position != old.Position {
		m.ElsewhereMs = 0
	}
	if moved || next.Key != old.Key {
		m.Place = sighting{}
	}
	if moved || m.CheckedMs == 0 { // The round trips that were usual at the old site say nothing about the new one.
		if m.Usual.measured() {
			m.Left, m.LeftUsual = &site, m.Usual
		}
		m.readings, m.Site = readings{Recent: m.Recent, Doubted: m.Doubted}, nil
		if m.Left != nil && geo.DistanceKm(geo.Point(*m.Left), geo.Point(next.Position)) <= api.SiteErrorKm {
			m.Usual, m.Site, m.Left = m.LeftUsual, m.Left, nil
		}
		m.Address, m.AddressMs, m.AddressConfirmed, m.Shared = netip.Addr{}, 0, false, false
	}
	if now, isFlagged := m.flag(next, down); wasFlagged && (moved || !isFlagged || now != cause) {
		m.OldFlagMs = provenMs
	}
	m.skipAbsence(awayMs, nowMs)
}

// addLate takes in what a verdict proves against a server whose terms have ended. It was asked of one version, and the
// memory is now that of another, or of the same under another border.
func (m *memory) addLate(snapshot *catalog.Snapshot, asked, now *server, saved ledger.Saved, rec *record.Record) error {
	if verifiersWereDown(rec) {
		return nil
	}
	found, err := examine(snapshot, geo.Point(asked.Position), rec, saved.TimeMs)
	if err != nil {
		return err
	}
	switch outcome := rec.Judgement.Outcome; {
	case outcome == api.Rejected && asked.Stamp == now.Stamp:
		m.reject(rejection{rec.Challenge.RegionHash, saved.TimeMs, citation{saved.ID.String(), saved.Seq}})
	case outcome == api.Rejected && asked.Region == now.Region:
		m.reject(rejection{In: rec.Challenge.RegionHash, AtMs: saved.TimeMs})
	case outcome == api.Rejected:
		if m.OldFlagMs = saved.TimeMs; m.OutsideMs == 0 { // Otherwise it is outside the region that it has now.
			m.reject(rejection{In: rec.Challenge.RegionHash, AtMs: saved.TimeMs})
			m.OutsideMs, m.OverruledMs = 0, saved.TimeMs
		}
	case found.elsewhere && asked.Position != now.Position:
		m.OldFlagMs = saved.TimeMs
	case found.elsewhere:
		m.ElsewhereMs = saved.TimeMs
	}
	if found.split {
		m.TwoPlacesMs = saved.TimeMs
	}
	if found.mismatch && !isFollowUp(rec) {
		m.MismatchMs = saved.TimeMs
	}
	return nil
}

// proofs are the dates of what has been proven against it.
func (m *memory) proofs() []*int64 {
	all := []*int64{&m.OutsideMs, &m.OverruledMs, &m.DroppedMs, &m.ElsewhereMs, &m.MismatchMs, &m.TwoPlacesMs, &m.OldFlagMs, &m.SharedMs}
	for i := range m.Rejections {
		all = append(all, &m.Rejections[i].AtMs)
	}
	return all
}

// dropLapsed comes before each edit, so that a longer interval brings back no proof that has lapsed.
func (m *memory) dropLapsed(s *server, down downtime) {
	m.Refuted = m.Refuted || m.OutsideMs != 0 || m.ElsewhereMs != 0 || m.OldFlagMs != 0 || m.ConfirmedAway
	m.ConfirmedAway = m.ConfirmedAway && m.stands(m.ConfirmedMs, s, down)
	for _, proofMs := range m.proofs() {
		if !m.stands(*proofMs, s, down) {
			*proofMs = 0
		}
	}
	if m.SettledMs-m.Place.AtMs > m.proofLastsMs(m.Place.AtMs, s) {
		m.Place = sighting{}
	}
}

// keepProofs keeps a shorter interval from making earlier proofs lapse sooner.
func (m *memory) keepProofs(old, next *server, nowMs int64) {
	if next.IntervalSeconds >= old.IntervalSeconds {
		return
	}
	if nowMs > m.LongerUntilMs+proofLasts*m.LongerMs {
		m.LongerMs = 0
	}
	m.LongerMs, m.LongerUntilMs = max(m.LongerMs, old.Interval().Milliseconds()), nowMs
}
