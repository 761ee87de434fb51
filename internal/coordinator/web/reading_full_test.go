package web

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
)

// fillable is a ledger that saves nothing once it is full.
type fillable struct {
	*catalogtest.Store
	full bool
}

func (f *fillable) Txn(ctx context.Context, txn ledger.Txn) (uint64, error) {
	if f.full {
		<-ctx.Done()
		return 0, ctx.Err()
	}
	return f.Store.Txn(ctx, txn)
}

func TestAnAdminsReadIsAnsweredOnFullDisks(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		store := &fillable{Store: catalogtest.New()}
		rt := routerOn(t, store)
		require.NoError(t, rt.catalog.Update(t.Context(), func(tx *catalog.Tx) error {
			catalog.Tenants.Put(tx, "north", catalog.Tenant{})
			return nil
		}))
		rt.ForTenant("GET /x", api.ScopeAudit, func(*Request) (any, error) { return "verdicts", nil })
		store.full = true
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		read := request(ctx, "operator", "GET /x", nil)
		read.Header.Set(api.TenantHeader, "north")
		answer := httptest.NewRecorder()
		rt.ServeHTTP(answer, read)
		require.Equal(t, http.StatusServiceUnavailable, answer.Code)
		require.NoError(t, ctx.Err())
	})
}
