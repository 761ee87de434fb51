package record

import (
	"fmt"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/wire"
)

// New returns a record that is yet to be decided, in which each picked verifier has the first report in its name. Reports in
// other names prove nothing about this challenge, and are left out.
func New(terms challenge.Challenge, reports [][]byte) (*Record, error) {
	if len(reports) > api.MaxVerifiers {
		return nil, fmt.Errorf("there are %d reports, and a challenge has at most %d", len(reports), api.MaxVerifiers)
	}
	rec := &Record{Challenge: terms, Measurements: make([]Measurement, len(terms.Picks))}
	for n, encoded := range reports {
		var likely string // Provers mostly keep the order of the picks.
		if n < len(terms.Picks) {
			likely = terms.Picks[n].Verifier
		}
		report, err := wire.ParseReportFrom(encoded, likely)
		if err != nil {
			return nil, fmt.Errorf("reports[%d]: %w", n, err)
		}
		i := slices.IndexFunc(terms.Picks, func(p challenge.Pick) bool { return p.Verifier == report.Verifier })
		if i >= 0 && rec.Measurements[i].Report == nil {
			rec.Measurements[i].Report = encoded
		}
	}
	return rec, nil
}

// parse decodes the report of pick i, as its record's format knows them. Outside this package, a report is read through ValidReport.
func (rec *Record) parse(i int) (wire.Report, error) {
	if !rec.carries && wire.StatusOf(rec.Measurements[i].Report) == wire.Unchecked {
		return wire.Report{}, wire.ErrMalformed
	}
	report, err := wire.ParseReportFrom(rec.Measurements[i].Report, rec.Challenge.Picks[i].Verifier)
	if report.TCP != 0 && rec.Challenge.Link.MaxTCPGapMs == 0 { // Release 0.7.0 must judge such a record alike.
		return wire.Report{}, wire.ErrVersion
	}
	return report, err
}

// ValidReport returns the report if it gives a disc. Before Decide, that is any which claims a round trip.
func (w *Measurement) ValidReport() (report wire.Report, valid bool) { return w.validReport("") }

func (w *Measurement) validReport(likely string) (report wire.Report, valid bool) {
	if w.Discard != "" && w.Discard != api.DiscardTooSlow {
		return report, false
	}
	report, err := wire.ParseReportFrom(w.Report, likely)
	return report, err == nil && report.Status.Timed()
}
