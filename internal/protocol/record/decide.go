package record

import (
	"fmt"
	"sync"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/decision"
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
	// Zones must be set if the challenge names any.
	Zones *region.Zones
	// Verifiers has an entry for each of the challenge's picks.
	Verifiers []*Verifier
	// Proven, if set, spares a case that is decided again the signatures that were good. Only Health may change in between.
	Proven *Proven
}

// Proven has a bit for each pick whose report has a good signature, and for each whose carried answers hold.
type Proven struct{ signed, answered picks }

type picks uint8

const _ = picks(1 << (api.MaxVerifiers - 1))

// scratch is the working memory of one call of Decide.
type scratch struct {
	batch   sig.Batch
	answers sig.Batch // that the reports carry
	ends    []int     // of each case's answers
	parts   []part
	reports []wire.Report // in the order of batch
	places  []picks       // of each of those
	message []byte
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// Decide sets each record's Judgement, and each measurement's Discard and RadiusKm, from the
// challenge and the measurements' Health and Report alone. Cases do not affect one another: they
// come together only because signatures are cheaper to check in a batch.
func Decide(cases ...Case) {
	s, _ := scratches.Get().(*scratch)
	defer scratches.Put(s)
	s.batch.Reset()
	s.reports, s.places = s.reports[:0], s.places[:0]
	for _, c := range cases {
		for i := range c.Record.Measurements {
			w := &c.Record.Measurements[i]
			*w = Measurement{Health: w.Health, Report: w.Report, Discard: s.screen(c, i)}
		}
	}
	signed, reports, places := s.batch.Check(), s.reports, s.places
	s.answers.Reset()
	s.parts, s.ends = s.parts[:0], s.ends[:0]
	for _, c := range cases {
		own := c.screened()
		p := part{reports: reports[:own], signed: signed[:own], places: places[:own]}
		for i, place := range p.places {
			p.note(i, place)
		}
		if c.Proven == nil || p.claims.answered&^c.Proven.answered != 0 {
			s.addAnswers(&c.Record.Challenge, &p, p.claims.answered)
		}
		s.parts, s.ends = append(s.parts, p), append(s.ends, s.answers.Len())
		signed, reports, places = signed[own:], reports[own:], places[own:]
	}
	for i, answersHold := range s.answers.CheckGroups(s.ends) {
		c, p := cases[i], &s.parts[i]
		sound := p.claims.answered
		if !answersHold {
			sound = s.soundAnswers(c.Record, p)
		}
		c.judge(p.reports, p.signed, sound)
		if c.Proven == nil {
			continue
		}
		if c.Proven.signed |= p.claims.signed; answersHold {
			c.Proven.answered |= p.claims.answered
		}
	}
}

// A part is one case's screened reports.
type part struct {
	reports []wire.Report
	signed  []bool
	places  []picks
	claims  Proven // what is proven if their answers hold
}

func (p *part) note(report int, place picks) {
	if !p.signed[report] {
		return
	}
	if p.claims.signed |= place; p.reports[report].Status == wire.Unchecked {
		p.claims.answered |= place
	}
}

// screened counts the case's reports whose signatures were queued.
func (c Case) screened() (count int) {
	for i := range c.Record.Measurements {
		if c.Record.Measurements[i].Discard == "" {
			count++
		}
	}
	return count
}

// screen returns why measurement i is out of the question, or else queues its signature.
func (s *scratch) screen(c Case, i int) api.Discard {
	terms, w := &c.Record.Challenge, &c.Record.Measurements[i]
	if len(w.Report) == 0 && terms.IsSpare(i) {
		return api.DiscardNotCalled
	}
	if w.Health != "" {
		return w.Health
	}
	if len(w.Report) == 0 {
		return api.DiscardMissing
	}
	report, err := c.Record.parse(i)
	if err != nil || report.Verifier != terms.Picks[i].Verifier {
		return api.DiscardBadSignature
	}
	s.message = terms.AppendSigned(s.message[:0], i, &report)
	place := picks(1) << i
	switch {
	case c.Proven != nil && c.Proven.signed&place != 0:
		s.batch.AddKnown(true)
	case report.Status == wire.Unchecked: // Up to wire.MaxTogether have its signature.
		s.batch.AddShared(c.Verifiers[i].Checker, s.message, report.Signature)
	default:
		s.batch.Add(c.Verifiers[i].Checker, s.message, report.Signature)
	}
	s.reports, s.places = append(s.reports, report), append(s.places, place)
	return ""
}

// judge decides one case from its screened reports. Only the carried answers of the sound picks hold.
func (c Case) judge(reports []wire.Report, signed []bool, sound picks) {
	terms := &c.Record.Challenge
	used, noData := 0, false
	valid := make([]judge.Measurement, 0, api.MaxVerifiers)
	from := make([]*Measurement, 0, api.MaxVerifiers)
	for i := range c.Record.Measurements {
		w := &c.Record.Measurements[i]
		if w.Discard != "" {
			continue
		}
		report, listing := reports[used], c.Verifiers[i]
		w.Discard = discardOf(report, signed[used], terms.Picks[i].Run, terms.Data != nil, sound&(1<<i) != 0)
		noData = noData || w.Discard == api.DiscardNoData
		used++
		if w.Discard != "" {
			continue
		}
		w.RadiusKm, w.hasDisc, w.errorKm = judge.RadiusKm(report.RTT, terms.Speed, listing.ErrorKm), true, listing.ErrorKm
		from = append(from, w)
		valid = append(valid, judge.Measurement{
			Metro: listing.Metro, Position: geo.Point(listing.Position), ErrorKm: listing.ErrorKm,
			RTT: report.RTT, Addr: report.Addr,
		})
	}
	in := judge.Input{Region: c.Region, Zones: c.Zones, Speed: terms.Speed, Policy: terms.Policy, Expect: terms.Expect, Valid: valid}
	var result judge.Result
	if c.Record.first() {
		result = judge.ByFirstRule(in)
	} else {
		result = judge.Judge(in)
	}
	for i, w := range from {
		if !result.Counted[i] {
			w.Discard = api.DiscardTooSlow
		}
	}
	j := Judgement{Outcome: result.Outcome, Reason: result.Reason, MinKmInside: result.MinKmInside, Anchored: result.Anchored}
	if noData && (j.Reason == api.ReasonTooFewVerifiers || j.Reason == api.ReasonNotSurrounded) {
		j.Reason = api.ReasonDataNotProven
	}
	if terms.VerifiersDown && moreVerifiersMayMend(j.Reason) {
		j.Reason = api.ReasonVerifiersDown
	}
	if result.Within != nil && c.Record.hasReportsForFigures(result.Counted) {
		j.Within = &api.Circle{Centre: api.Point(result.Within.Centre), RadiusKm: result.Within.RadiusKm}
		j.MaxKmOutside = result.MaxKmOutside
	}
	if d := terms.Device; d != nil && terms.ByDiscs && j.Within != nil {
		j.DeviceExcluded = in.Excludes(geo.Circle{Centre: geo.Point(d.Position), RadiusKm: d.AccuracyKm})
	}
	c.Record.Judgement = j
	if terms.NearKm != nil || terms.HasZones() {
		c.weigh(result.Zones)
	}
}

// hasReportsForFigures takes, for each valid report, whether it counts. Since the third rule there are no figures if a lone
// report may be a liar's, or if fewer count than the ask named. A gate then finds no bound, whatever its release.
func (rec *Record) hasReportsForFigures(valid []bool) bool {
	if rec.rule() < 3 {
		return true
	}
	counted := 0
	for _, counts := range valid {
		if counts {
			counted++
		}
	}
	policy := rec.Challenge.Policy
	return counted >= policy.MinVerifiers && (len(valid) > 1 || !policy.SurvivesLiar())
}

// moreVerifiersMayMend reports whether more verifiers might have changed the reason. It is false for the reasons that are
// evidence about the subject.
func moreVerifiersMayMend(reason api.Reason) bool {
	switch reason {
	case "", api.ReasonOutside, api.ReasonAddressMismatch, api.ReasonDiscsDisagree, api.ReasonDataNotProven:
		return false
	default:
		return true
	}
}

// weigh adds to a judgement all that the device has a part in: its depth, the zones and the decision.
func (c Case) weigh(proof judge.ZoneProof) {
	terms, j := &c.Record.Challenge, &c.Record.Judgement
	if terms.Device != nil {
		at := geo.Point(terms.Device.Position)
		_, km := c.Region.NearestBorder(at)
		if !c.Region.Contains(at) {
			km = -km
		}
		j.DeviceKmInside = downToMetre(km)
	}
	finding := c.Record.measuredAndStated()
	if terms.HasZones() {
		j.Zones = c.weighZones(proof, &finding)
		finding.Zones = c.Record.zones()
	}
	if terms.NearKm != nil {
		j.Decision, j.Doubt = decision.Of(&finding, c.Record.signedLimits(), finding.Device)
	}
}

// Limits returns what the ask would take, with that limit on the distance.
func (rec *Record) Limits(nearKm float64) decision.Limits {
	return decision.Limits{Addresses: rec.Challenge.Expect, NearKm: nearKm, ZonesByDevice: rec.Challenge.ZonesByDevice}
}

// signedLimits are those of the decision that is signed. Before api.DiscsRule no doubt stopped a CONFIRMED.
func (rec *Record) signedLimits() decision.Limits {
	limits := rec.Limits(*rec.Challenge.NearKm)
	if !rec.Challenge.ByDiscs {
		limits.ConfirmedDespite = decision.AgainstConfirmed
	}
	return limits
}

func discardOf(report wire.Report, signed bool, run uint64, needsData, answersHold bool) api.Discard {
	switch {
	case !signed:
		return api.DiscardBadSignature
	case report.Run != run:
		return api.DiscardRestarted
	case report.Status == wire.NoData, needsData && !report.Data:
		return api.DiscardNoData
	case report.Status == wire.Unchecked && !answersHold:
		return api.DiscardBadAnswers
	case report.Status.Timed():
		return ""
	case report.Status == wire.Stalled:
		return api.DiscardPaused
	case report.Status == wire.ClockJumped:
		return api.DiscardClockJumped
	default:
		return api.DiscardTooFewAnswers
	}
}
