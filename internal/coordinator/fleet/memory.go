package fleet

import (
	"cmp"
	"net/netip"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/geo"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
)

// memory is all that a server's state needs of its verdicts.
type memory struct {
	// Challenge and Seq name its last verdict, which may be a follow-up's. CheckedMs is when it last had any other.
	Challenge   string `json:"challenge"`
	Seq         uint64 `json:"seq,omitzero"`
	CheckedMs   int64  `json:"checked_ms"`
	ConfirmedMs int64  `json:"confirmed_ms,omitzero"`
	// Rejection is its last REJECTED.
	Rejection citation `json:"rejection,omitzero"`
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
	// Recent are the best readings of its last few checks, the latest first. Second is the second best of the latest,
	// and Usual that of its last confirmation.
	Recent [3]reading `json:"recent"`
	Second reading    `json:"second,omitzero"`
	Usual  reading    `json:"usual,omitzero"`
	// Doubted counts the checks with a reading since it was confirmed, up to the length of Recent.
	Doubted int `json:"doubted,omitzero"`
	// Spoiled says that a verifier failed in its last check, and Disputed that one alone spoke against it.
	Spoiled  bool `json:"spoiled,omitzero"`
	Disputed bool `json:"disputed,omitzero"`
	// NoData counts the checks that failed to prove its data, since the last that did.
	NoData int `json:"no_data,omitzero"`

	// Its time is in its account up to SettledMs. Peers and Shared are from the accounts' last comparison of servers.
	SettledMs int64   `json:"settled_ms,omitzero"`
	Peers     reading `json:"peers,omitzero"`
	Shared    bool    `json:"shared,omitzero"`
}

// sighting is a verdict's signed circle, which holds a holder of the key even if one verifier lied.
type sighting struct {
	api.Circle
	AtMs int64 `json:"at_ms"`
}

// add takes in one more of the server's verdicts.
func (m *memory) add(snapshot *catalog.Snapshot, s *server, saved ledger.Saved, rec *record.Record) error {
	found, err := examine(snapshot, geo.Point(s.Position), rec, saved.TimeMs)
	if err != nil {
		return err
	}
	m.Challenge, m.Seq = saved.ID.String(), saved.Seq
	if within := rec.Judgement.Within; within != nil && rec.Challenge.Format() != challenge.FirstFormat {
		m.sight(sighting{*within, saved.TimeMs}, proofLasts*s.intervalAfterMs(m.Place.AtMs))
	}
	if found.split {
		m.TwoPlacesMs = saved.TimeMs
	}
	if rec.Judgement.Outcome == api.Rejected {
		m.OutsideMs, m.Rejection = saved.TimeMs, citation{m.Challenge, m.Seq}
	} else if found.elsewhere {
		m.ElsewhereMs = saved.TimeMs
	}
	if isFollowUp(rec) { // Its verifiers are far from the site, and it proves no data.
		return nil
	}
	m.CheckedMs, m.Spoiled, m.Disputed = saved.TimeMs, found.spoiled, found.disputed
	if found.address.IsValid() {
		m.AddressConfirmed = rec.Judgement.Outcome == api.Confirmed || m.AddressConfirmed && networkOf(found.address) == networkOf(m.Address)
		m.Address, m.AddressMs = found.address, saved.TimeMs
	}
	if found.best.AtMs != 0 {
		copy(m.Recent[1:], m.Recent[:])
		m.Recent[0], m.Second, m.Doubted = found.best, found.second, min(m.Doubted+1, len(m.Recent))
	}
	if found.noData {
		m.NoData++
	} else if found.best.measured() {
		m.NoData = 0
	}
	if found.mismatch {
		m.MismatchMs = saved.TimeMs
	}
	if rec.Judgement.Outcome == api.Confirmed {
		m.ConfirmedMs, m.ConfirmedAway, m.Usual = saved.TimeMs, found.elsewhere, cmp.Or(found.second, m.Usual)
		m.OutsideMs, m.ElsewhereMs, m.MismatchMs, m.Doubted, m.NoData = 0, 0, 0, 0, 0
	}
	return nil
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
