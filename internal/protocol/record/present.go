package record

import (
	"crypto/sha256"
	"encoding/hex"
	"math"
	"net/netip"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/decision"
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
		Issuer:  api.Issuer, Subject: terms.Subject, SubjectKey: terms.Key().String(), Context: terms.Context,
		IssuedAt: terms.IssuedMs / 1000, Expires: terms.IssuedMs/1000 + int64(terms.FreshSeconds), SavedMs: place.TimeMs,
		RegionHash: hex.EncodeToString(terms.RegionHash[:]), Speed: terms.Speed,
		Policy: api.Policy{
			MinVerifiers: policy.MinVerifiers, TwoAnchors: policy.TwoAnchors, SurviveLiar: policy.SurvivesLiar(), Anchor: policy.Anchors() > 0,
		},
		Picked:       len(terms.Picks),
		EvidenceHash: hex.EncodeToString(evidenceHash[:]), Chain: hex.EncodeToString(place.Chain[:]),
	}
	claims.Seq = place.Seq
	if decision.MisleadsOlderGates(&claims.Finding) {
		claims.Expires = api.NeverFresh
	} else if claims.LifeSeconds != nil {
		claims.Expires = claims.IssuedAt + *claims.LifeSeconds
	}
	for i := range rec.Measurements {
		if rec.Measurements[i].Discard == "" {
			claims.Counted++
		}
	}
	return claims
}

// Finding returns what a verdict says, but for its Seq.
func (rec *Record) Finding() api.Finding {
	terms, f := &rec.Challenge, rec.measuredAndStated()
	f.Challenge, f.Tenant, f.Region = terms.ID.String(), terms.Tenant, terms.Region
	f.Decision, f.Doubt = rec.Judgement.Decision, rec.Judgement.Doubt
	f.NearKm, f.Reference = terms.NearKm, terms.Reference
	if terms.HasExtras() {
		f.Trigger, f.Recheck, f.Zones = terms.Trigger, terms.Recheck, rec.zones()
		f.Network, f.PatienceMs = terms.Link.Network, terms.Link.PatienceMs
		f.LifeSeconds = new(decision.LifeSeconds(&f, int64(terms.FreshSeconds)))
	}
	if terms.NearKm != nil && (terms.ByDiscs || terms.HasLink()) { // Any other's token stays as it was first signed.
		f.Doubts = decision.Doubts(&f, rec.Limits(*terms.NearKm), f.Device)
	}
	return f
}

// measuredAndStated adds the ask's device and previous verdict to what the reports prove.
func (rec *Record) measuredAndStated() api.Finding {
	f := rec.measured()
	f.Device = rec.device()
	if f.MaxTCPGapMs = rec.Challenge.Link.MaxTCPGapMs; f.MaxTCPGapMs != 0 {
		f.TCPGapMs = rec.tcpGapMs()
	}
	f.Travel = decision.TravelFromEach(rec.Challenge.Origins(), &f, rec.Challenge.IssuedMs/1000)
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
	terms := &rec.Challenge
	d := &api.StatedDevice{DevicePosition: *terms.Device, KmInside: rec.Judgement.DeviceKmInside, StatedBy: api.StatedByTenant}
	d.Excluded = rec.Judgement.DeviceExcluded
	if terms.MeasuredMs != 0 {
		d.MeasuredAt = time.UnixMilli(terms.MeasuredMs).UTC()
		age := float64(terms.IssuedMs-terms.MeasuredMs) / 1000
		if terms.Dated && age < 0 {
			age = math.Floor(age)
		}
		d.AgeSeconds = int64(math.Ceil(age))
	}
	for i, flag := range challenge.DeviceFlags {
		if terms.DeviceFlags&(1<<i) != 0 {
			d.Flags = append(d.Flags, flag)
		}
	}
	return d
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

// tcpGapMs takes the second least, since a proxy is in the way of all verifiers and jitter is not. So one liar cannot
// narrow it, and withholding a report can only widen it.
func (rec *Record) tcpGapMs() *float64 {
	gaps := make([]time.Duration, 0, api.MaxVerifiers)
	for i := range rec.Measurements {
		if report, valid := rec.Measurements[i].validReport(rec.Challenge.Picks[i].Verifier); valid && report.TCP != 0 {
			gaps = append(gaps, max(report.RTT-report.TCP, 0))
		}
	}
	if len(gaps) < 2 {
		return nil
	}
	slices.Sort(gaps)
	return new(float64(gaps[1].Microseconds()) / 1000)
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
			m.TCPMicros = report.TCP.Microseconds()
		}
	}
	return &api.Evidence{Measurements: measurements, Record: body}
}
