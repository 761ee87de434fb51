package fleet

import (
	"fmt"
	"math"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/geo"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/record"
)

const (
	// siteErrorKm is how far a server may be from its stated position.
	siteErrorKm = 25
	// nearbyKm is how much farther from a site than the nearest a verifier may be, and still speak for it.
	nearbyKm = 100
)

// memory is all that a server's state needs of its verdicts.
type memory struct {
	Challenge   string `json:"challenge"`
	CheckedMs   int64  `json:"checked_ms"`
	ConfirmedMs int64  `json:"confirmed_ms,omitzero"`
	// OutsideMs and ElsewhereMs are when it was last proven outside its region and away from its
	// site, since it was confirmed.
	OutsideMs   int64 `json:"outside_ms,omitzero"`
	ElsewhereMs int64 `json:"elsewhere_ms,omitzero"`
	// MismatchMs is when verifiers last saw it at differing or unexpected addresses, since it was confirmed.
	MismatchMs int64 `json:"mismatch_ms,omitzero"`
	// Usual is the reading of its last confirmation, and Recent are its last few, the latest first.
	Usual  reading    `json:"usual,omitzero"`
	Recent [3]reading `json:"recent"`
	// Doubted counts the checks with a reading since it was confirmed, up to the length of Recent.
	Doubted int `json:"doubted,omitzero"`
	// Spoiled says that a verifier failed in its last check.
	Spoiled bool `json:"spoiled,omitzero"`
}

// reading compares one check with the stated site, at the verifier near it that measured best.
type reading struct {
	AtMs int64 `json:"at_ms,omitzero"`
	// NearKm is the verifier's distance from the site, and ExcessKm how much larger its disc was.
	NearKm   int `json:"near_km,omitzero"`
	ExcessKm int `json:"excess_km,omitzero"`
	// Unreachable stands in for those when most verifiers, all of them healthy, got no answers.
	Unreachable bool `json:"unreachable,omitzero"`
}

func (r reading) measured() bool { return r.AtMs != 0 && !r.Unreachable }

// with returns the memory after one more of the server's verdicts.
func (m memory) with(snapshot *catalog.Snapshot, s *server, saved ledger.Saved, rec *record.Record) (memory, error) {
	found, err := examine(snapshot, geo.Point(s.Position), rec)
	if err != nil {
		return m, err
	}
	m.Challenge, m.CheckedMs, m.Spoiled = saved.ID.String(), saved.TimeMs, found.spoiled
	if found.telling {
		found.AtMs = saved.TimeMs
		copy(m.Recent[1:], m.Recent[:])
		m.Recent[0], m.Doubted = found.reading, min(m.Doubted+1, len(m.Recent))
	}
	switch {
	case rec.Judgement.Outcome == api.Confirmed:
		m.ConfirmedMs, m.Usual, m.OutsideMs, m.ElsewhereMs, m.MismatchMs, m.Doubted = saved.TimeMs, found.reading, 0, 0, 0, 0
	case rec.Judgement.Outcome == api.Rejected:
		m.OutsideMs = saved.TimeMs
	case found.elsewhere:
		m.ElsewhereMs = saved.TimeMs
	case rec.Judgement.Reason == api.ReasonAddressMismatch:
		m.MismatchMs = saved.TimeMs
	}
	return m, nil
}

// findings are what one check shows of a server's stated site.
type findings struct {
	reading
	// telling says that there is a reading.
	telling bool
	// elsewhere says that a disc leaves the site out.
	elsewhere bool
	spoiled   bool
}

func examine(snapshot *catalog.Snapshot, site geo.Point, rec *record.Record) (f findings, err error) {
	discs := make([]reading, 0, api.MaxVerifiers)
	nearest, excluding := math.MaxInt32, 0
	for i, w := range rec.Measurements {
		switch w.Discard {
		case "", api.DiscardTooSlow:
		case api.DiscardMissing, api.DiscardTooFewAnswers, api.DiscardBadSignature:
			continue
		default:
			f.spoiled = true
			continue
		}
		id := rec.Challenge.Picks[i].Listing
		listing, ok := catalog.Listings.Get(snapshot, id.String())
		if !ok {
			return f, fmt.Errorf("the catalog does not have the listing %s", id)
		}
		km := geo.DistanceKm(site, geo.Point(listing.Position))
		disc := reading{NearKm: int(km), ExcessKm: int(w.RadiusKm - km)}
		discs, nearest = append(discs, disc), min(nearest, disc.NearKm)
		if disc.ExcessKm < -siteErrorKm {
			excluding++
		}
	}
	// No key in one place makes discs disagree, so then one verifier's word is not enough.
	f.elsewhere = excluding > 1 || excluding == 1 && rec.Judgement.Reason != api.ReasonDiscsDisagree
	if !f.spoiled && 2*len(discs) < len(rec.Measurements) {
		f.telling, f.Unreachable = true, true
		return f, nil
	}
	for _, disc := range discs {
		if disc.NearKm <= nearest+nearbyKm && (!f.telling || disc.ExcessKm < f.ExcessKm) {
			f.telling, f.reading = true, disc
		}
	}
	return f, nil
}
