package watch

import (
	"cmp"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/worker/watch/state"
)

var scoringUnconfirmed = version.Since(version.V5, "alerts for slow slots that are not CONFIRMED")

// answersOf returns what a verdict shows of the slot whose moment it had.
func answersOf(rec *record.Record, momentMs int64) *state.Answers {
	answers := &state.Answers{MomentMs: momentMs, Slow: map[string]uint8{}}
	for i, m := range rec.Measurements {
		verifier := rec.Challenge.Picks[i].Verifier
		switch report, counted := countingReport(m); {
		case m.Health != "":
		case counted:
			answers.Slow[verifier] = report.Slow
		case m.Discard != api.DiscardPaused && m.Discard != api.DiscardClockJumped:
			answers.Slow[verifier] = state.AllSlow
		}
	}
	if rec.Judgement.Outcome != api.Rejected {
		answers.Anchors = bestAnchors(rec)
	}
	return answers
}

func countingReport(m record.Measurement) (wire.Report, bool) {
	report, valid := m.ValidReport()
	return report, valid && m.Discard == "" && report.Limit > 0
}

func spare(r wire.Report) time.Duration { return r.Limit - r.RTT }

// isAnchor reports whether a report's disc lay inside the region.
func isAnchor(rec *record.Record, r wire.Report) bool {
	const roundingKm = 1
	return r.Limit > 0 && judge.RadiusKm(spare(r), rec.Challenge.Speed, roundingKm) >= dataproof.MarginKm
}

// bestAnchors returns the two verifiers, of those whose discs lay inside the region, that had the most time to spare.
func bestAnchors(rec *record.Record) (names state.Witnesses) {
	var anchors []wire.Report
	for _, m := range rec.Measurements {
		if r, counted := countingReport(m); counted && isAnchor(rec, r) {
			anchors = append(anchors, r)
		}
	}
	slices.SortStableFunc(anchors, func(a, b wire.Report) int { return cmp.Compare(spare(b), spare(a)) })
	for i := range min(len(anchors), len(names)) {
		names[i] = anchors[i].Verifier
	}
	return names
}
