package record

import (
	"fmt"
	"sync"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
)

// Verifier is a listing made ready for checking reports.
type Verifier struct {
	api.Listing
	Checker *sig.Checker
}

// NewVerifier prepares a listing. Keep the result: it holds tables for the key.
func NewVerifier(listing api.Listing) (*Verifier, error) {
	key, err := sig.ParsePublicKey(listing.Key)
	if err != nil {
		return nil, fmt.Errorf("verifier %s: %w", listing.Verifier, err)
	}
	checker, err := sig.NewChecker(key)
	return &Verifier{Listing: listing, Checker: checker}, err
}

// Case is a record to decide, with the things that its challenge names by hash.
type Case struct {
	Record *Record
	Region *region.Region
	// Verifiers has an entry for each of the challenge's picks.
	Verifiers []*Verifier
}

// hearing is the scratch space of one call of Decide.
type hearing struct {
	batch   sig.Batch
	reports []wire.Report // in the order of batch
	message []byte
}

var hearings = sync.Pool{New: func() any { return new(hearing) }}

// Decide sets each record's Judgement, and each witness's Discard and RadiusKm, from the
// challenge and the witnesses' Health and Report alone. Cases do not affect one another: they
// come together only because signatures are cheaper to check in a batch.
func Decide(cases ...Case) {
	h, _ := hearings.Get().(*hearing)
	defer hearings.Put(h)
	h.batch.Reset()
	h.reports = h.reports[:0]
	for _, c := range cases {
		for i := range c.Record.Witnesses {
			w := &c.Record.Witnesses[i]
			w.Discard, w.RadiusKm = h.screen(c, i), 0
		}
	}
	signed, reports := h.batch.Check(), h.reports
	for _, c := range cases {
		used := c.judge(reports, signed)
		signed, reports = signed[used:], reports[used:]
	}
}

// screen returns why witness i is out of the question, or else queues its signature.
func (h *hearing) screen(c Case, i int) api.Discard {
	terms, w := &c.Record.Challenge, &c.Record.Witnesses[i]
	if w.Health != "" {
		return w.Health
	}
	if len(w.Report) == 0 {
		return api.DiscardMissing
	}
	report, err := wire.ParseReport(w.Report)
	if err != nil || report.Verifier != terms.Picks[i].Verifier {
		return api.DiscardBadSignature
	}
	h.message = report.AppendSigned(h.message[:0], terms.ID, terms.SubjectKey)
	h.batch.Add(c.Verifiers[i].Checker, h.message, report.Signature)
	h.reports = append(h.reports, report)
	return ""
}

// judge decides one case from the front of the screened reports, and returns how many were its own.
func (c Case) judge(reports []wire.Report, signed []bool) (used int) {
	terms := &c.Record.Challenge
	valid := make([]judge.Measurement, 0, api.MaxVerifiers)
	from := make([]*Witness, 0, api.MaxVerifiers)
	for i := range c.Record.Witnesses {
		w := &c.Record.Witnesses[i]
		if w.Discard != "" {
			continue
		}
		report, listing := reports[used], c.Verifiers[i]
		w.Discard = discardOf(report, signed[used], terms.Picks[i].Run)
		used++
		if w.Discard != "" {
			continue
		}
		w.RadiusKm = judge.RadiusKm(report.RTT, terms.Speed, listing.ErrorKm)
		from = append(from, w)
		valid = append(valid, judge.Measurement{
			Metro: listing.Metro, Position: geo.Point(listing.Position), ErrorKm: listing.ErrorKm,
			RTT: report.RTT, Addr: report.Addr,
		})
	}
	result := judge.Judge(judge.Input{
		Region: c.Region, Speed: terms.Speed, Policy: terms.Policy, ExpectAddr: terms.ExpectAddr, Valid: valid,
	})
	for i, w := range from {
		if !result.Counted[i] {
			w.Discard = api.DiscardTooSlow
		}
	}
	j := Judgement{Outcome: result.Outcome, Reason: result.Reason, Anchored: result.Anchored}
	if result.Within != nil {
		j.Within = &api.Circle{Centre: api.Point(result.Within.Centre), RadiusKm: result.Within.RadiusKm}
		j.MaxKmOutside = result.MaxKmOutside
	}
	c.Record.Judgement = j
	return used
}

func discardOf(report wire.Report, signed bool, run uint64) api.Discard {
	switch {
	case !signed:
		return api.DiscardBadSignature
	case report.Run != run:
		return api.DiscardRestarted
	case report.Status == wire.Measured:
		return ""
	case report.Status == wire.Stalled:
		return api.DiscardPaused
	case report.Status == wire.ClockJumped:
		return api.DiscardClockJumped
	default:
		return api.DiscardTooFewAnswers
	}
}
