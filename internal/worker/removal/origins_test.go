package removal

import (
	"context"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/wire"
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

func (c counting) Read(ctx context.Context, q ledger.Query) (ledger.Page, error) {
	if q.Subject != "" { // A second try counts only what is new.
		c.meanwhile()
	}
	return c.Ledger.Read(ctx, q)
}

// erasing is a store in which something happens between an erasure's commit and its answer.
type erasing struct {
	catalog.Store
	committed func()
}

func (e erasing) Txn(ctx context.Context, txn ledger.Txn) (uint64, error) {
	rev, err := e.Store.Txn(ctx, txn)
	if made, _ := txn.Removals(rev); err == nil && len(made) > 0 {
		e.committed()
	}
	return rev, err
}

// checkAnn saves a verdict with an origin of travel, which may be nil, and returns it as the origin of the next.
func (r *rig) checkAnn(t *testing.T, origin *api.Origin) *api.Origin {
	t.Helper()
	time.Sleep(3 * time.Millisecond)
	now := ledgertest.Now(r.Client)
	terms := challenge.Terms{Tenant: "north", Subject: "ann", IssuedMs: now.Ms, Extras: challenge.Extras{Origin: origin}}
	rec, err := record.New(challenge.New(terms), nil)
	assert.NoError(t, err)
	rec.Judgement = record.Judgement{Outcome: api.Inconclusive, Reason: api.ReasonTooFewVerifiers}
	id := rec.Challenge.ID
	p := ledger.Proposal{ID: id, Tenant: "north", Subject: "ann", Epoch: now.Epoch, ExpiresMs: now.Ms + 600_000, Body: rec.Encode()}
	p.CatalogRev = math.MaxUint32 // Its coordinator knows of every erasure.
	_, err = r.Save(t.Context(), p)
	assert.NoError(t, err)
	return &api.Origin{Challenge: id.String(), Within: &api.Circle{RadiusKm: 50}}
}

// overtake saves a verdict, and has one with that origin saved while the next erasure counts.
func (r *rig) overtake(t *testing.T) {
	t.Helper()
	first := r.checkAnn(t, nil)
	r.service.Ledger = counting{r, sync.OnceFunc(func() { r.checkAnn(t, first) })}
}

func TestARequestErasesNothingAfterItsErasureIsSaved(t *testing.T) {
	t.Parallel()
	for name, protect := range map[string]func(context.Context, *rig) (any, error){
		"hold":      func(ctx context.Context, r *rig) (any, error) { return r.holder.Hold(ctx, api.NewHold{Subject: "ann"}) },
		"least age": func(ctx context.Context, r *rig) (any, error) { return r.holder.SetLeastAge(ctx, 1827) },
		"neither":   nil,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var r *rig
			c, whole := ledgertest.Start(t, 1).Client(), make(chan int, 1)
			r = newRigOn(t, c, erasing{c, sync.OnceFunc(func() {
				if protect != nil {
					_, err := protect(t.Context(), r)
					assert.NoError(t, err)
				}
				r.checkAnn(t, r.checkAnn(t, nil))
				whole <- r.whole(t, "ann")
			})})
			r.overtake(t)

			_, err := r.eraser.Erase(t.Context(), "ann")
			require.NoError(t, err)
			left := r.whole(t, "ann")
			require.Equal(t, <-whole, left)
			require.GreaterOrEqual(t, left, 2)
		})
	}
}

func TestAnErasureCoversAVerdictThatIsSavedWhileItIsMade(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.overtake(t)
	erasure, err := r.eraser.Erase(t.Context(), "ann")
	require.NoError(t, err)
	require.Zero(t, r.whole(t, "ann"))
	require.EqualValues(t, 2, erasure.Verdicts)
	require.EqualValues(t, 2, erasure.UpTo)
}

func TestAnErasureEndsHoweverBusyItsSubjectIs(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	var results []error
	r.service.Ledger = counting{r, func() {
		now := ledgertest.Now(r.Client)
		p := ledger.Proposal{ID: wire.ChallengeID{0xff, byte(len(results))}, Tenant: "north", Subject: "ann", Epoch: now.Epoch, ExpiresMs: now.Ms + 600_000}
		_, err := r.Save(t.Context(), p)
		results = append(results, err)
		r.save(t, "bob")
	}}
	_, err := r.eraser.Erase(t.Context(), "ann")
	require.NoError(t, err)
	require.Len(t, results, 2)
	require.NoError(t, results[0])
	require.ErrorIs(t, results[1], ledger.ErrStale, "the subject is paused during the second attempt")
	require.Zero(t, r.whole(t, "ann"))
	require.Equal(t, 2, r.whole(t, "bob"))

	r.checkAnn(t, nil)
	require.Equal(t, 1, r.whole(t, "ann"), "the pause ends with the erasure")
}
