package cheat

import (
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/link"
	"regioncheck/lab/world"
)

// A Liar is a verifier that signs, for a cheater, the round trip that helps it most.
type Liar struct {
	Verifier string
	Key      *sig.Signer
}

// Help replaces the liar's report in each of a cheater's submissions, and adds it to those that left it out. It
// reports whether the liar had measured the cheater.
func (l Liar) Help(c *Cheater, fleet *link.Fleet, challenge *api.Challenge, submissions []api.Submission) bool {
	// The session has accepted both already.
	id, _ := wire.ParseChallengeID(challenge.ID)
	subject, _ := sig.ParseSubjectKey(challenge.SubjectKey)
	own := func(r wire.Report) bool { return r.Verifier == l.Verifier }
	var all []wire.Report
	for _, s := range submissions {
		all = append(all, parse(s.Reports)...)
	}
	i := slices.IndexFunc(all, func(r wire.Report) bool { return own(r) && r.Status.Timed() })
	if i < 0 {
		return false
	}
	for j := range submissions {
		reports := append(slices.DeleteFunc(parse(submissions[j].Reports), own), all[i])
		lie := &reports[len(reports)-1]
		lie.Status, lie.RTT = wire.Measured, c.shortestFit(fleet, reports) // It vouches for answers that it would have carried.
		lie.Signature = l.Key.Sign(lie.AppendSignedOver(nil, id, subject.Bytes, &link.Data().Commitment))
		submissions[j].Reports = encode(reports)
	}
	return true
}

// shortestFit returns about the shortest round trip for the last report at which all the discs still overlap. That
// leaves the smallest area, as far towards its verifier as the others allow.
func (c *Cheater) shortestFit(fleet *link.Fleet, reports []wire.Report) time.Duration {
	const halvings = 12
	r, _ := world.Region(c.Region) // New has found it
	in := judge.Input{Region: r, Speed: judge.DefaultSpeed / c.Slow, Policy: api.Policy{Waive: []api.Waiver{api.WaiveAnchor, api.WaiveSurviveLiar}}}
	for _, report := range reports {
		if v := fleet.Find(report.Verifier); v != nil && report.Status.Timed() {
			in.Valid = append(in.Valid, judge.Measurement{Metro: v.Metro, Position: v.Position, ErrorKm: v.ErrorKm, RTT: report.RTT})
		}
	}
	lie := &in.Valid[len(in.Valid)-1]
	short, fits := time.Duration(0), lie.RTT
	for range halvings {
		if lie.RTT = (short + fits) / 2; judge.Judge(in).Reason == api.ReasonDiscsDisagree {
			short = lie.RTT
		} else {
			fits = lie.RTT
		}
	}
	return fits
}
