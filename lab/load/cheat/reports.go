package cheat

// These cheaters attack what is submitted.

import (
	"cmp"
	"context"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
)

// quorum is the fewest reports that can confirm.
const quorum = 4

// replay submits reports that were earned inside the region, for another challenge. It keeps those from verifiers that
// were picked both times, and fills the gaps with its own.
func (g *game) replay(ctx context.Context) error {
	if err := g.outside(ctx); err != nil {
		return err
	}
	all := slices.Concat(parse(g.Stolen), parse(g.earned))
	var chosen []wire.Report
	for _, target := range g.challenge.Verifiers {
		if i := slices.IndexFunc(all, func(r wire.Report) bool { return r.Verifier == target.ID }); i >= 0 {
			chosen = append(chosen, all[i])
		}
	}
	g.prefer(encode(chosen))
	return nil
}

// withhold hides the verifiers that are nearer to the truth than to the disguise, since their discs give it away. It
// never speaks to the worst, and then offers every choice of the rest from a bare quorum up.
func (g *game) withhold(ctx context.Context) error {
	var ignored []int
	if targets := g.challenge.Verifiers; len(targets) > quorum {
		worst := slices.MaxFunc(targets, func(a, b api.Target) int { return cmp.Compare(g.surplusKm(a.ID), g.surplusKm(b.ID)) })
		ignored = append(ignored, slices.IndexFunc(targets, func(t api.Target) bool { return t.ID == worst.ID }))
	}
	if err := g.measure(ctx, g.Call.Send, ignored...); err != nil {
		return err
	}
	reports := parse(g.earned)
	slices.SortFunc(reports, func(a, b wire.Report) int { return cmp.Compare(g.surplusKm(a.Verifier), g.surplusKm(b.Verifier)) })
	for keep := len(reports) - 1; keep >= quorum; keep-- {
		g.prefer(encode(reports[:keep]))
	}
	g.rng.Shuffle(len(g.Submissions), func(i, j int) { g.Submissions[i], g.Submissions[j] = g.Submissions[j], g.Submissions[i] })
	return nil
}

// forge alters its reports or its token in one of several ways.
func (g *game) forge(ctx context.Context) error {
	if err := g.outside(ctx); err != nil {
		return err
	}
	reports := parse(g.earned)
	if len(reports) == 0 {
		return nil
	}
	const times, timesSigned, names, copies, token = 0, 1, 2, 3, 4
	manner := g.rng.IntN(5)
	switch manner {
	case times, timesSigned, token:
		g.forgeTimes(reports, manner == timesSigned)
	case names:
		g.forgeNames(reports)
	case copies:
		// One verifier passes for a quorum.
		fastest := slices.MinFunc(reports, func(a, b wire.Report) int { return cmp.Compare(a.RTT, b.RTT) })
		reports = slices.Repeat([]wire.Report{fastest}, len(reports))
	}
	g.prefer(encode(reports))
	if manner == token {
		g.Submissions[0].Token = g.alter(g.challenge.Token)
	}
	return nil
}

// forgeTimes writes the round trips of the disguise, and leaves the verifiers' signatures or makes its own.
func (g *game) forgeTimes(reports []wire.Report, sign bool) {
	// The session has accepted both already.
	id, _ := wire.ParseChallengeID(g.challenge.ID)
	subject, _ := sig.ParseSubjectKey(g.challenge.SubjectKey)
	for i := range reports {
		r := &reports[i]
		r.Status, r.RTT = wire.Measured, g.path.Flight(g.disguiseKm(r.Verifier))
		if sign {
			r.Signature = g.key.Sign(r.AppendSigned(nil, id, subject.Bytes))
		}
	}
}

// forgeNames gives the shortest round trip to the verifier nearest the disguise, and so on outwards.
func (g *game) forgeNames(reports []wire.Report) {
	nearest := slices.SortedFunc(slices.Values(reports), func(a, b wire.Report) int { return cmp.Compare(g.disguiseKm(a.Verifier), g.disguiseKm(b.Verifier)) })
	slices.SortFunc(reports, func(a, b wire.Report) int { return cmp.Compare(a.RTT, b.RTT) })
	for i := range reports {
		reports[i].Verifier, reports[i].Run = nearest[i].Verifier, nearest[i].Run
	}
}

// alter changes one character of a token, to another that every base64 alphabet has.
func (g *game) alter(token string) string {
	b := []byte(token)
	if i := g.rng.IntN(len(b)); b[i] == 'A' {
		b[i] = 'Q'
	} else {
		b[i] = 'A'
	}
	return string(b)
}

func parse(encoded [][]byte) []wire.Report {
	var reports []wire.Report
	for _, b := range encoded {
		if r, err := wire.ParseReport(b); err == nil {
			reports = append(reports, r)
		}
	}
	return reports
}

func encode(reports []wire.Report) [][]byte {
	encoded := make([][]byte, len(reports))
	for i, r := range reports {
		encoded[i] = r.Append(nil)
	}
	return encoded
}
