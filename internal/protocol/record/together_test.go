package record_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/protocol/wire"
)

// signTogether gives one signature to the carried reports that a verifier made for some cases.
func signTogether(t *testing.T, colorado *recordtest.Colorado, verifier int, cases []record.Case) {
	t.Helper()
	cases = slices.DeleteFunc(slices.Clone(cases), func(c record.Case) bool {
		return wire.StatusOf(c.Record.Measurements[verifier].Report) != wire.Unchecked
	})
	if len(cases) == 0 {
		return
	}
	reports, leaves, carried := make([]wire.Report, len(cases)), make([]dataproof.Hash, len(cases)), make([]*wire.Carried, len(cases))
	for i, c := range cases {
		var err error
		reports[i], err = wire.ParseReport(c.Record.Measurements[verifier].Report)
		require.NoError(t, err)
		leaves[i], carried[i] = reports[i].Leaf(c.Record.Challenge.ID, c.Record.Challenge.SubjectKey), reports[i].Carried
	}
	wire.AppendTogether(nil, leaves, carried)
	for i, c := range cases {
		c.Record.Measurements[verifier].Report = colorado.Sign(verifier, &c.Record.Challenge, reports[i])
	}
}

// mixedCases have reports that share signatures. Some have a bad answer or a flipped bit, or are another case's.
func mixedCases(t *testing.T, colorado *recordtest.Colorado, random *rand.Rand, size int) []record.Case {
	t.Helper()
	holders := []*recordtest.Holder{recordtest.NewHolder(t, false), recordtest.NewHolder(t, false), recordtest.NewHolder(t, true)}
	cases := make([]record.Case, size)
	for n := range cases {
		edits := make([]reportEdit, random.IntN(7))
		if len(edits) > 0 && random.IntN(4) == 0 { // Such errors would cancel between two checks.
			edits[0] = func(r *wire.Report) { r.Carried.Answers[0].Signature[40] += []byte{1, 255}[random.IntN(2)] }
		}
		at := []geo.Point{recordtest.Denver, recordtest.Cheyenne, recordtest.Casper}[random.IntN(3)]
		cases[n] = colorado.Carried(at, holders[random.IntN(3)], edits...)
		cases[n].Proven = new(record.Proven)
	}
	for verifier := range colorado.Verifiers {
		for some := range slices.Chunk(cases, 1+random.IntN(wire.MaxTogether)) {
			signTogether(t, colorado, verifier, some)
		}
		for range 1 + size/8 {
			w, other := &cases[random.IntN(size)].Record.Measurements[verifier], cases[random.IntN(size)].Record.Measurements[verifier]
			if random.IntN(2) == 0 {
				w.Report = slices.Clone(other.Report)
			} else {
				w.Report[len(w.Report)-1-random.IntN(64)] ^= 1 << random.IntN(8)
			}
		}
	}
	return cases
}

// The offline check has only the saved record, and verifiers that remember nothing.
func TestACaseInABatchGetsWhatItsSavedRecordGetsAlone(t *testing.T) {
	colorado, random := recordtest.NewColorado(t), rand.New(rand.NewPCG(1, 1))
	seen := map[api.Discard]bool{}
	for _, size := range []int{1, 2, 8, 8, 48} {
		cases := mixedCases(t, colorado, random, size)
		for range 2 {
			for _, c := range cases {
				for i := range c.Record.Measurements {
					c.Record.Measurements[i].Health = []api.Discard{"", "", "", "", api.DiscardLate}[random.IntN(5)]
				}
			}
			record.Decide(cases...)
			for _, c := range cases {
				saved, err := record.Decode(c.Record.Encode())
				require.NoError(t, err)
				alone := record.Case{Record: saved, Region: c.Region}
				for _, v := range c.Verifiers {
					fresh, _ := record.NewVerifier(v.Listing)
					alone.Verifiers = append(alone.Verifiers, fresh)
				}
				record.Decide(alone)
				require.Equal(t, discardsOf(alone), discardsOf(c))
				require.Equal(t, saved.Judgement, c.Record.Judgement)
				for _, discard := range discardsOf(c) {
					seen[discard] = true
				}
			}
		}
	}
	require.True(t, seen[""] && seen[api.DiscardBadAnswers] && seen[api.DiscardBadSignature], "%v", seen)
}
