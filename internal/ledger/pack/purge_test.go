package pack

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/redaction"
)

func TestAPurgedPackKeepsItsNameAndCannotMisstateAnOutcome(t *testing.T) {
	t.Parallel()
	verdicts := records(t, 20)
	b, info := write(t, verdicts)
	r, err := open(b, info)
	require.NoError(t, err)
	tenant, erased := verdicts[1].Tenant, verdicts[1]
	due := []entry.Removal{{Tenant: tenant, Subject: entry.SubjectHash(tenant, erased.Subject), UpTo: 14, AtMs: 5, By: "key"}}
	var file bytes.Buffer
	require.NoError(t, Purge{NewRemovals(due), due}.rewrite(t.Context(), r, &file))

	r, err = open(file.Bytes(), info)
	require.NoError(t, err)
	require.NoError(t, r.Check(t.Context()))
	read, err := r.Read(0)
	require.NoError(t, err)
	for i, v := range verdicts {
		if i == 1 || i == 8 { // The third is later than the erasure.
			rec, err := record.Decode(v.Body)
			require.NoError(t, err)
			left := redaction.Redaction{BodyHash: redaction.BodyHash(v.Body), Region: rec.Challenge.Region, Outcome: rec.Judgement.Outcome, AtMs: 5, By: "key"}
			v.Body, v.Subject = left.Encode(), ""
		}
		require.Equal(t, v, read[i])
	}

	forged, left := slices.Clone(read), redaction.Of(read[1].Body)
	left.Outcome = api.Rejected
	forged[1].Body = left.Encode()
	_, err = r.blocks[0].decode(encodeBlock(forged))
	require.ErrorIs(t, err, ErrAltered)
}
