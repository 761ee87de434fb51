package record_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/protocol/wire"
)

// Reports are plain or carried, some with a bad signature or a bad answer, and their verifiers go down and come back.
func TestACaseThatIsDecidedAgainGetsWhatAFreshOneWould(t *testing.T) {
	colorado, holder, random := recordtest.NewColorado(t), recordtest.NewHolder(t, false), rand.New(rand.NewPCG(1, 1))
	for range 40 {
		edits := make([]reportEdit, random.IntN(7))
		if len(edits) > 0 && random.IntN(2) == 0 {
			edits[random.IntN(len(edits))] = func(r *wire.Report) { r.Carried.Answers[0].Signature[40]++ }
		}
		c := colorado.Carried(recordtest.Denver, holder, edits...)
		c.Proven = new(record.Proven)
		if forged := random.IntN(9); forged < len(c.Record.Measurements) {
			c.Record.Measurements[forged].Report[13] ^= 1 // in the round trip
		}
		for range 5 {
			for i := range c.Record.Measurements {
				c.Record.Measurements[i].Health = []api.Discard{"", "", api.DiscardLate}[random.IntN(3)]
			}
			fresh := c
			fresh.Record, fresh.Proven = new(*c.Record), nil
			fresh.Record.Measurements = slices.Clone(c.Record.Measurements)
			record.Decide(colorado.Check(recordtest.Denver), c, fresh)
			require.Equal(t, fresh.Record.Measurements, c.Record.Measurements)
			require.Equal(t, fresh.Record.Judgement, c.Record.Judgement)
		}
	}
}

func TestAGoodSignatureIsNotCheckedAgain(t *testing.T) {
	c := recordtest.NewColorado(t).Check(recordtest.Denver)
	c.Proven = new(record.Proven)
	record.Decide(c)
	slices.Reverse(c.Verifiers[:2])
	record.Decide(c)
	assert.NotContains(t, discardsOf(c), api.DiscardBadSignature)
}

// BenchmarkDecideAgain is what a late verifier costs a check.
func BenchmarkDecideAgain(b *testing.B) {
	for name, proven := range map[string]*record.Proven{"afresh": nil, "proven": {}} {
		b.Run(name, func(b *testing.B) {
			c := recordtest.NewColorado(b).Check(recordtest.Denver)
			c.Proven, c.Record.Measurements[5].Health = proven, api.DiscardLate
			for b.Loop() {
				record.Decide(c)
			}
		})
	}
}
