package record

import (
	"fmt"
	"sync"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/judge"
	"regioncheck/internal/region"
	"regioncheck/internal/sig"
	"regioncheck/internal/wire"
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
	reports []screened
	message []byte
}

// screened is a report whose signatures are in the batch.
type screened struct {
	wire.Report
	// signed is the index of the verifier's signature. If answers is set, the next two are the subject's.
	signed  int
	answers bool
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
		// All of a case's answers share one checker, and so one multiplication by the key. It is
		// nil for a key for which anyone can sign, and no answer is then valid.
		subject, _ := sig.NewChecker(c.Record.Challenge.SubjectKey)
		for i := range c.Record.Witnesses {
			w := &c.Record.Witnesses[i]
			w.Discard, w.RadiusKm = h.screen(c, i, subject), 0
		}
	}
	good, reports := h.batch.Check(), h.reports
	for _, c := range cases {
		reports = reports[c.judge(reports, good):]
	}
}

// screen returns why witness i is out of the question, or else queues its signatures.
func (h *hearing) screen(c Case, i int, subject *sig.Checker) api.Discard {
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
	signed := h.batch.Add(c.Verifiers[i].Checker, h.message, report.Signature)
	answers := subject != nil && report.Status == wire.Measured && report.Run == terms.Picks[i].Run
	if answers {
		for _, a := range report.Answers {
			h.message = wire.AppendAnswerSigned(h.message[:0], terms.ID, report.Verifier, a.Nonce)
			h.batch.Add(subject, h.message, a.Signature)
		}
	}
	h.reports = append(h.reports, screened{report, signed, answers})
	return ""
}

// judge decides one case from the front of the screened reports, and returns how many were its own.
func (c Case) judge(reports []screened, good []bool) (used int) {
	terms := &c.Record.Challenge
	valid := make([]judge.Measurement, 0, api.MaxVerifiers)
	from := make([]*Witness, 0, api.MaxVerifiers)
	for i := range c.Record.Witnesses {
		w := &c.Record.Witnesses[i]
		if w.Discard != "" {
			continue
		}
		report, listing := &reports[used], c.Verifiers[i]
		w.Discard = report.discard(good, terms.Picks[i].Run)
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

func (report *screened) discard(good []bool, run uint64) api.Discard {
	switch {
	case !good[report.signed]:
		return api.DiscardBadSignature
	case report.Run != run:
		return api.DiscardRestarted
	case report.answers && good[report.signed+1] && good[report.signed+2]:
		return ""
	case report.Status == wire.Stalled:
		return api.DiscardPaused
	case report.Status == wire.ClockJumped:
		return api.DiscardClockJumped
	default:
		return api.DiscardTooFewAnswers
	}
}
