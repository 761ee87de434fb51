package removal

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
)

// counting is a ledger in which something happens while an erasure counts its verdicts.
type counting struct {
	Ledger
	meanwhile func()
}

func (c counting) Latest(ctx context.Context, q ledger.Query) (ledger.Page, error) {
	c.meanwhile()
	return c.Ledger.Latest(ctx, q)
}

func TestAVerdictThatOvertakesTheErasureOfItsOriginIsErasedToo(t *testing.T) {
	r := newRig(t)
	check := func(origin *api.Origin) string {
		now := ledgertest.Now(r.Client)
		terms := challenge.Terms{Tenant: "north", Subject: "ann", IssuedMs: now.Ms, Extras: challenge.Extras{Origin: origin}}
		rec, err := record.New(challenge.New(terms), nil)
		assert.NoError(t, err)
		rec.Judgement = record.Judgement{Outcome: api.Inconclusive, Reason: api.ReasonTooFewVerifiers}
		id := rec.Challenge.ID
		_, err = r.Save(t.Context(), ledger.Proposal{ID: id, Tenant: "north", Subject: "ann", Epoch: now.Epoch, ExpiresMs: now.Ms + 600_000, Body: rec.Encode()})
		assert.NoError(t, err)
		return id.String()
	}
	first := &api.Origin{Challenge: check(nil), Within: &api.Circle{RadiusKm: 50}}
	r.service.Ledger = counting{r, sync.OnceFunc(func() { check(first) })}

	_, err := r.eraser.Erase(t.Context(), "ann")
	require.NoError(t, err)
	require.Zero(t, r.whole(t, "ann"))
}
