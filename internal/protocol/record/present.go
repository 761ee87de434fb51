package record

import (
	"crypto/sha256"
	"encoding/hex"
	"math"

	"regioncheck/api"
	"regioncheck/internal/protocol/wire"
)

// Place is where the ledger put a record.
type Place struct {
	Seq    uint64
	TimeMs int64
	Chain  [32]byte
}

// Claims returns what a verdict's token says. body is the record's encoding, as saved.
func (rec *Record) Claims(body []byte, place Place) api.Claims {
	terms, j := &rec.Challenge, rec.Judgement
	evidenceHash := sha256.Sum256(body)
	claims := api.Claims{
		Finding: api.Finding{
			Challenge: terms.ID.String(), Tenant: terms.Tenant, Seq: place.Seq, Region: terms.Region,
			Outcome: j.Outcome, Reason: j.Reason, Within: j.Within, Anchored: j.Anchored,
		},
		Issuer: api.Issuer, Subject: terms.Subject, SubjectKey: terms.SubjectKey.String(), Context: terms.Context,
		IssuedAt: terms.IssuedMs / 1000, Expires: terms.IssuedMs/1000 + int64(terms.FreshSeconds), SavedMs: place.TimeMs,
		RegionHash: hex.EncodeToString(terms.RegionHash[:]), Policy: terms.Policy, Speed: terms.Speed,
		Picked:       len(terms.Picks),
		EvidenceHash: hex.EncodeToString(evidenceHash[:]), Chain: hex.EncodeToString(place.Chain[:]),
	}
	if j.Within != nil {
		claims.MaxKmOutside = &j.MaxKmOutside
	}
	for _, w := range rec.Witnesses {
		if w.Discard == "" {
			claims.Counted++
		}
	}
	return claims
}

// Evidence returns the record's evidence in readable form. body is the record's encoding, as saved.
func (rec *Record) Evidence(body []byte) *api.Evidence {
	measurements := make([]api.Measurement, len(rec.Witnesses))
	for i, w := range rec.Witnesses {
		pick, m := rec.Challenge.Picks[i], &measurements[i]
		*m = api.Measurement{
			Verifier: pick.Verifier, Listing: pick.Listing.String(), Counted: w.Discard == "", Reason: w.Discard,
			RadiusKm: math.Ceil(w.RadiusKm*1000) / 1000,
		}
		if len(w.Report) == 0 {
			continue
		}
		m.Report = w.Report
		if report, err := wire.ParseReport(w.Report); err == nil && (m.Counted || w.Discard == api.DiscardTooSlow) {
			m.RTTMicros, m.Address = report.RTT.Microseconds(), report.Addr.String()
		}
	}
	return &api.Evidence{Measurements: measurements, Record: body}
}
