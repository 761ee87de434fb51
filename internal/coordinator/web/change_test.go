package web

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
)

func TestARepeatGetsTheFirstAnswerAndChangesNothing(t *testing.T) {
	rt := newRouter(t)
	rt.JSON("POST /{size}", api.ScopeFleet, func(r *Request) (any, error) {
		if _, err := r.ReadBody(10); err != nil {
			return nil, err
		}
		return r.Change(func(tx *catalog.Tx) (any, error) {
			secret := rand.Text()
			catalog.Tenants.Put(tx, secret, catalog.Tenant{})
			if r.PathValue("size") == "long" {
				return strings.Repeat(secret, maxReceiptBytes), nil
			}
			return secret, nil
		})
	})
	post := func(key, path, body, once string) string {
		answer, r := httptest.NewRecorder(), request(t.Context(), key, "POST "+path, strings.NewReader(body))
		r.Header.Set(api.IdempotencyHeader, once)
		rt.ServeHTTP(answer, r)
		return answer.Body.String()
	}
	first := post("a", "/short", "x", "1")
	assert.Equal(t, first, post("a", "/short", "x", "1"))
	others := []string{
		post("b", "/short", "x", "1"), post("a", "/short?q", "x", "1"), post("a", "/short", "y", "1"), post("a", "/short", "x", "2"),
		post("a", "/short", "x", ""), post("a", "/short", "x", ""), post("a", "/long", "x", "1"),
	}
	assert.NotContains(t, others, first)
	assert.Contains(t, post("a", "/long", "x", "1"), "carried out already")
	var made int
	for range catalog.Tenants.All(rt.catalog.Snapshot(), "") {
		made++
	}
	assert.Equal(t, 1+len(others), made)
}

// unlisted is a ledger whose replicas save changes, and cannot write their lists.
type unlisted struct {
	*catalogtest.Store
	mended bool
}

func (u *unlisted) Txn(ctx context.Context, txn ledger.Txn) (uint64, error) {
	rev, err := u.Store.Txn(ctx, txn)
	if txn.AwaitsList() && !u.mended {
		return 0, errors.New("the list cannot be written")
	}
	return rev, err
}

func TestARepeatIsNotAnsweredUntilItsChangeIsListed(t *testing.T) {
	store := &unlisted{Store: catalogtest.New(), mended: true}
	rt := routerOn(t, store)
	store.mended = false
	rt.JSON("POST /erase", api.ScopeErase, func(r *Request) (any, error) {
		return r.Change(func(tx *catalog.Tx) (any, error) {
			catalog.Tenants.Put(tx, "north", catalog.Tenant{})
			return "done", nil
		})
	})
	post := func() int {
		answer, r := httptest.NewRecorder(), request(t.Context(), "a", "POST /erase", nil)
		r.Header.Set(api.IdempotencyHeader, "1")
		rt.ServeHTTP(answer, r)
		return answer.Code
	}
	assert.Equal(t, []int{503, 503}, []int{post(), post()})
	store.mended = true
	assert.Equal(t, 200, post())
}

// dying is a ledger whose coordinator dies after it has saved one part.
type dying struct{ *catalogtest.Store }

func (d dying) Txn(ctx context.Context, txn ledger.Txn) (uint64, error) {
	if slices.ContainsFunc(txn.Put, func(kv ledger.KV) bool { return kv.Key == "tenant/second" }) {
		return 0, errors.New("died")
	}
	return d.Store.Txn(ctx, txn)
}

func TestAChangeInPartsHasItsReceiptOnceItIsDecided(t *testing.T) {
	for decided, wantRuns := range map[bool]int{true: 1, false: 2} {
		rt, runs := routerOn(t, dying{catalogtest.New()}), 0
		rt.JSON("POST /long", api.ScopeFleet, func(r *Request) (any, error) {
			return r.Change(func(tx *catalog.Tx) (any, error) {
				runs++
				if catalog.Tenants.Put(tx, "first", catalog.Tenant{}); decided {
					tx.Decide()
				}
				tx.Cut()
				catalog.Tenants.Put(tx, "second", catalog.Tenant{})
				return "done", nil
			})
		})
		for range 2 {
			r := request(t.Context(), "a", "POST /long", nil)
			r.Header.Set(api.IdempotencyHeader, "1")
			rt.ServeHTTP(httptest.NewRecorder(), r)
		}
		assert.Equal(t, wantRuns, runs)
	}
}
