package record_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/protocol/wire"
)

var enrolled = dataproof.Commitment{Root: dataproof.Hash{7}, Blocks: 1 << 30}

func withData(terms *challenge.Terms) { terms.Data = &enrolled }

func TestAVerdictSaysWhatWasProvenAndDataAddsOnlyItsCommitment(t *testing.T) {
	colorado := recordtest.NewColorado(t)
	key, data := colorado.Check(recordtest.Denver), colorado.Check(recordtest.Denver, withData)
	record.Decide(key, data)
	assert.Len(t, data.Record.Encode(), len(key.Record.Encode())+dataproof.CommitmentSize)

	saved, err := record.Decode(data.Record.Encode())
	require.NoError(t, err)
	claims := saved.Claims(nil, record.Place{})
	assert.Equal(t, []any{api.Confirmed, api.ProofData, enrolled.String()}, []any{claims.Outcome, claims.Proof, claims.Data})
	claims = key.Record.Claims(nil, record.Place{})
	assert.Equal(t, []any{api.Confirmed, api.ProofKey, ""}, []any{claims.Outcome, claims.Proof, claims.Data})
}

func TestOnlyAReportOfTheChallengesDataCounts(t *testing.T) {
	colorado := recordtest.NewColorado(t)
	for name, test := range map[string]struct {
		spoil   func(*wire.Report, *challenge.Challenge)
		discard api.Discard
		reason  api.Reason
	}{
		"of the key alone": {func(r *wire.Report, _ *challenge.Challenge) { r.Data = false }, api.DiscardNoData, api.ReasonDataNotProven},
		"not opened":       {func(r *wire.Report, _ *challenge.Challenge) { r.Status = wire.NoData }, api.DiscardNoData, api.ReasonDataNotProven},
		"of the prover's own commitment": {
			func(_ *wire.Report, c *challenge.Challenge) {
				c.Data = &dataproof.Commitment{Root: enrolled.Root, Blocks: 1}
			},
			api.DiscardBadSignature, api.ReasonTooFewVerifiers,
		},
	} {
		c := colorado.Check(recordtest.Denver, withData)
		for i := range c.Record.Measurements {
			report, signedFor := colorado.Report(i, recordtest.Denver), c.Record.Challenge
			report.Data = true
			test.spoil(&report, &signedFor)
			c.Record.Measurements[i].Report = colorado.Sign(i, &signedFor, report)
		}
		record.Decide(c)
		assert.Equal(t, test.discard, c.Record.Measurements[0].Discard, name)
		assert.Equal(t, record.Judgement{Outcome: api.Inconclusive, Reason: test.reason}, c.Record.Judgement, name)
	}
}
