package watch

import (
	"net/netip"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/geo"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
)

// memory sums up a server's verdicts, so that its state can be worked out without reading them again.
type memory struct {
	// Challenge and Seq name its last verdict, which may be a follow-up's. CheckedMs is when it last had any other.
	Challenge   string `json:"challenge"`
	Seq         uint64 `json:"seq,omitzero"`
	CheckedMs   int64  `json:"checked_ms"`
	ConfirmedMs int64  `json:"confirmed_ms,omitzero"`
	// ReachedMs is how far the time had come before its last check, if clocks that had gone back dated that.
	ReachedMs int64 `json:"reached_ms,omitzero"`
	// IntervalMs is the one in which its next check is due, and ConfirmedEveryMs the shortest since its last confirmation.
	IntervalMs       int64 `json:"interval_ms,omitzero"`
	ConfirmedEveryMs int64 `json:"confirmed_every_ms,omitzero"`
	// WakesMs is when its agent must have learnt of a shorter one. Shortened says that an edit has set it since the last check.
	// After any edit, ToldMs is the interval as of that check, and PutBackMs when one last restored it.
	WakesMs   int64 `json:"wakes_ms,omitzero"`
	ToldMs    int64 `json:"told_ms,omitzero"`
	PutBackMs int64 `json:"put_back_ms,omitzero"`
	Shortened bool  `json:"shortened,omitzero"`
	// ResumesMs is when it must have had a slot, after a change of terms that may have cost it the last.
	ResumesMs int64 `json:"resumes_ms,omitzero"`
	// ConfirmedIn is the border of that confirmation. TermsEnded says that it, or the commitment, has been replaced since.
	ConfirmedIn [32]byte `json:"confirmed_in,omitzero"`
	TermsEnded  bool     `json:"terms_ended,omitzero"`
	// Rejection is its last REJECTED, and RejectedIn the border of that. OverruledMs dates it while the server has been
	// confirmed only under other borders, since it holds again if that one comes back.
	Rejection   citation `json:"rejection,omitzero"`
	RejectedIn  [32]byte `json:"rejected_in,omitzero"`
	OverruledMs int64    `json:"overruled_ms,omitzero"`
	// Rejections are those under other borders. DroppedMs dates the last for which there was no room.
	Rejections []rejection `json:"rejections,omitempty"`
	DroppedMs  int64       `json:"dropped_ms,omitzero"`
	// OutsideMs and ElsewhereMs are when it was last proven outside its region and away from its
	// site, since it was confirmed. ConfirmedAway says that its last confirmation left the site out.
	OutsideMs     int64 `json:"outside_ms,omitzero"`
	ElsewhereMs   int64 `json:"elsewhere_ms,omitzero"`
	ConfirmedAway bool  `json:"confirmed_away,omitzero"`
	// MismatchMs is when verifiers last saw it at differing or unexpected addresses, since it was confirmed.
	MismatchMs int64 `json:"mismatch_ms,omitzero"`
	// Place is a recent and small circle that held its key. TwoPlacesMs is when the key last answered from two places.
	Place       sighting `json:"place,omitzero"`
	TwoPlacesMs int64    `json:"two_places_ms,omitzero"`
	// Address is where most verifiers saw it, at AddressMs. AddressConfirmed says that it has been confirmed from there.
	Address          netip.Addr `json:"address,omitzero"`
	AddressMs        int64      `json:"address_ms,omitzero"`
	AddressConfirmed bool       `json:"address_confirmed,omitzero"`
	readings
	// Spoiled says that a verifier failed in its last check, and Disputed that one alone spoke against it.
	Spoiled  bool `json:"spoiled,omitzero"`
	Disputed bool `json:"disputed,omitzero"`
	// NoData counts the checks that failed to prove its data, since the last that did.
	NoData int   `json:"no_data,omitzero"`
	Slots  tally `json:"slots,omitzero"`
	carried

	// Its time is in its account up to SettledMs. Shared is from the accounts' last comparison of servers.
	SettledMs int64 `json:"settled_ms,omitzero"`
	Shared    bool  `json:"shared,omitzero"`
}

// sighting is a verdict's signed circle. Someone with the server's key was inside it, even if one verifier lied.
type sighting struct {
	api.Circle
	AtMs int64 `json:"at_ms"`
}

// add takes in one more of the server's verdicts.
func (m *memory) add(snapshot *catalog.Snapshot, s *server, saved ledger.Saved, rec *record.Record, down downtime) error {
	if verifiersWereDown(rec) { // It shows only that the agent is running.
		m.Challenge, m.Seq, m.Spoiled = saved.ID.String(), saved.Seq, true
		m.hear(s, saved.TimeMs)
		return nil
	}
	found, err := examine(snapshot, geo.Point(s.Position), rec, saved.TimeMs)
	if err != nil {
		return err
	}
	m.Challenge, m.Seq = saved.ID.String(), saved.Seq
	if within := rec.Judgement.Within; within != nil && rec.Challenge.Format() != challenge.FirstFormat {
		m.sight(sighting{*within, saved.TimeMs}, m.proofLastsMs(m.Place.AtMs, s))
	}
	if found.split {
		m.TwoPlacesMs = saved.TimeMs
	}
	if rec.Judgement.Outcome == api.Rejected {
		m.reject(rejection{rec.Challenge.RegionHash, saved.TimeMs, citation{m.Challenge, m.Seq}})
	} else if found.elsewhere {
		m.ElsewhereMs = saved.TimeMs
	}
	if isFollowUp(rec) { // Its verifiers are far from the site, and it proves no data.
		return nil
	}
	m.hear(s, saved.TimeMs)
	m.Spoiled, m.Disputed = found.spoiled, found.disputed
	if found.address.IsValid() {
		m.AddressConfirmed = rec.Judgement.Outcome == api.Confirmed || m.AddressConfirmed && networkOf(found.address) == networkOf(m.Address)
		m.Address, m.AddressMs, m.SharedMs = found.address, saved.TimeMs, 0
	}
	m.read(&found, rec.Judgement.Outcome == api.Confirmed, s.Interval().Milliseconds(), down)
	switch {
	case s.Data == "": // A check of the key alone does not excuse data that was not proven.
	case !found.noData && found.best.measured():
		m.NoData = 0
	case found.noData && !down.disturbs(saved.TimeMs, patience*m.IntervalMs): // Blocks that came too late look like missing ones.
		m.NoData++
	}
	if found.mismatch {
		m.MismatchMs = saved.TimeMs
	}
	if rec.Judgement.Outcome == api.Confirmed {
		m.confirm(s, saved.TimeMs, rec, found.elsewhere)
	}
	return nil
}

func (m *memory) confirm(s *server, savedMs int64, rec *record.Record, away bool) {
	m.ConfirmedMs, m.ConfirmedAway, m.ConfirmedEveryMs = savedMs, away, s.Interval().Milliseconds()
	m.ConfirmedIn, m.TermsEnded, m.Left = rec.Challenge.RegionHash, false, nil
	m.overrule()
	m.ElsewhereMs, m.MismatchMs, m.OldFlagMs, m.Refuted = 0, 0, 0, false
	if s.Data != "" {
		m.NoData = 0
	}
}

// verifiersWereDown reports whether a check was made with too few verifiers to confirm anyone, and proved nothing.
func verifiersWereDown(rec *record.Record) bool {
	return rec.Challenge.VerifiersDown && rec.Judgement.Outcome == api.Inconclusive && !isFollowUp(rec)
}

// sight compares a new circle with the one that is kept, unless that is older than lastsMs.
func (m *memory) sight(next sighting, lastsMs int64) {
	ageMs, gapKm := next.AtMs-m.Place.AtMs, geo.DistanceKm(geo.Point(next.Centre), geo.Point(m.Place.Centre))
	apart := ageMs <= lastsMs && gapKm > next.RadiusKm+m.Place.RadiusKm+2*api.SiteErrorKm
	if apart {
		m.TwoPlacesMs = next.AtMs
	}
	// A vague circle meets every other, so it does not soon replace a sharp one.
	if apart || ageMs > lastsMs/2 || next.RadiusKm <= 2*m.Place.RadiusKm {
		m.Place = next
	}
}
