package watch

import (
	"cmp"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/worker/watch/state"
)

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
	if rec.Judgement.Outcome == api.Confirmed {
		answers.Anchors = bestAnchors(rec)
	}
	return answers
}

// nearestOf returns the two verifiers nearest to a site, of those that were picked for a slot.
func nearestOf(snapshot *catalog.Snapshot, site geo.Point, rec *record.Record) (nearest state.Witnesses, _ error) {
	var names []string
	km := map[string]float64{}
	for i, pick := range rec.Challenge.Picks {
		listing, err := listingOf(snapshot, rec, i)
		if err != nil {
			return nearest, err
		}
		names = append(names, pick.Verifier)
		km[pick.Verifier] = geo.DistanceKm(site, geo.Point(listing.Position))
	}
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(km[a], km[b]) })
	copy(nearest[:], names)
	return nearest, nil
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
