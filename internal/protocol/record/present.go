package record

import (
	"crypto/sha256"
	"encoding/hex"
	"math"
	"net/netip"
	"slices"

	"regioncheck/api"
)

// Place is where the ledger put a record.
type Place struct {
	Seq    uint64
	TimeMs int64
	Chain  [32]byte
}

// Claims returns what a verdict's token says. body is the record's encoding, as saved.
func (rec *Record) Claims(body []byte, place Place) api.Claims {
	terms, policy := &rec.Challenge, &rec.Challenge.Policy
	evidenceHash := sha256.Sum256(body)
	claims := api.Claims{
		Finding: rec.Finding(),
		Issuer:  api.Issuer, Subject: terms.Subject, SubjectKey: terms.SubjectKey.String(), Context: terms.Context,
		IssuedAt: terms.IssuedMs / 1000, Expires: terms.IssuedMs/1000 + int64(terms.FreshSeconds), SavedMs: place.TimeMs,
		RegionHash: hex.EncodeToString(terms.RegionHash[:]), Speed: terms.Speed,
		Policy: api.Policy{
			MinVerifiers: policy.MinVerifiers, TwoAnchors: policy.TwoAnchors, SurviveLiar: policy.SurvivesLiar(), Anchor: policy.Anchors() > 0,
		},
		Picked:       len(terms.Picks),
		EvidenceHash: hex.EncodeToString(evidenceHash[:]), Chain: hex.EncodeToString(place.Chain[:]),
	}
	claims.Seq = place.Seq
	for i := range rec.Measurements {
		if rec.Measurements[i].Discard == "" {
			claims.Counted++
		}
	}
	return claims
}

// Finding returns what a verdict says, but for its Seq.
func (rec *Record) Finding() api.Finding {
	terms, f := &rec.Challenge, rec.measured()
	f.Challenge, f.Tenant, f.Region = terms.ID.String(), terms.Tenant, terms.Region
	f.Decision, f.Doubt = rec.Judgement.Decision, rec.Judgement.Doubt
	f.NearKm, f.Device, f.Reference = terms.NearKm, rec.device(), terms.Reference
	return f
}

// measured returns the part of the finding that the reports prove.
func (rec *Record) measured() api.Finding {
	terms, j := &rec.Challenge, &rec.Judgement
	f := api.Finding{Outcome: j.Outcome, Reason: j.Reason, Within: j.Within, Anchored: j.Anchored}
	if j.Within != nil {
		f.MaxKmOutside = new(j.MaxKmOutside)
	}
	if rec.hasDepth() {
		f.MinKmInside = new(j.MinKmInside)
	}
	if !rec.first() {
		f.Rule, f.Addresses, f.Waived = rec.rule(), rec.addresses(), terms.Policy.Waived()
		if f.Proof = terms.Proof(); terms.Data != nil {
			f.Data = terms.Data.String()
		}
	}
	return f
}

func (rec *Record) device() *api.StatedDevice {
	if rec.Challenge.Device == nil {
		return nil
	}
	return &api.StatedDevice{DevicePosition: *rec.Challenge.Device, KmInside: rec.Judgement.DeviceKmInside, StatedBy: api.StatedByTenant}
}

// addresses lists what the valid reports saw. One report alone gives none, since it could be a liar's.
func (rec *Record) addresses() (texts []string) {
	seen := make([]netip.Addr, 0, api.MaxVerifiers)
	for i := range rec.Measurements {
		if report, valid := rec.Measurements[i].validReport(rec.Challenge.Picks[i].Verifier); valid {
			seen = append(seen, report.Addr.Unmap())
		}
	}
	if len(seen) < 2 {
		return nil
	}
	slices.SortFunc(seen, netip.Addr.Compare)
	for _, addr := range slices.Compact(seen) {
		texts = append(texts, addr.String())
	}
	return texts
}

// Evidence returns the record's evidence in readable form. body is the record's encoding, as saved.
func (rec *Record) Evidence(body []byte) *api.Evidence {
	measurements := make([]api.Measurement, len(rec.Measurements))
	for i, w := range rec.Measurements {
		pick, m := rec.Challenge.Picks[i], &measurements[i]
		*m = api.Measurement{
			Verifier: pick.Verifier, Listing: pick.Listing.String(), Counted: w.Discard == "", Reason: w.Discard,
			RadiusKm: math.Ceil(w.RadiusKm*1000) / 1000,
		}
		if len(w.Report) == 0 {
			continue
		}
		m.Report = w.Report
		if report, valid := w.ValidReport(); valid {
			m.RTTMicros, m.Address = report.RTT.Microseconds(), report.Addr.String()
		}
	}
	return &api.Evidence{Measurements: measurements, Record: body}
}
