package audit

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/tree"
)

// log is a ledger that, like the real one, keeps a poll for its whole wait though its caller has left.
type log struct {
	Ledger
	head, polls, reads atomic.Int64
}

func (l *log) Head(context.Context, string) (ledger.Head, error) {
	return ledger.Head{Seq: uint64(l.head.Load())}, nil
}

// Read finds no verdict of any subject.
func (l *log) Read(_ context.Context, q ledger.Query) (ledger.Page, error) {
	l.reads.Add(1)
	if q.Wait > 0 {
		l.polls.Add(1)
		defer l.polls.Add(-1)
	}
	for until := time.Now().Add(q.Wait); uint64(l.head.Load()) <= q.After && time.Now().Before(until); {
		time.Sleep(time.Millisecond)
	}
	page := ledger.Page{Next: uint64(l.head.Load())}
	if q.Subject == "" && page.Next > q.After {
		page.Saved = []ledger.Saved{{Seq: page.Next}}
	}
	return page, nil
}

// Prove is that of a ledger which has been restored since its head was read.
func (l *log) Prove(context.Context, ledger.ProofQuery) (ledger.Proofs, error) {
	return ledger.Proofs{}, tree.ErrUnprovable
}

func mounted(t *testing.T) (*web.Router, *log) {
	t.Helper()
	c, saved := catalog.New(catalogtest.New()), new(log)
	require.NoError(t, c.Update(t.Context(), func(tx *catalog.Tx) error {
		catalog.APIKeys.Put(tx, catalog.HashSecret("key"), catalog.APIKey{Tenant: "a", Scopes: []api.Scope{api.ScopeAudit}})
		return nil
	}))
	router := web.NewRouter(c)
	Mount(router, Config{Ledger: saved, Catalog: c})
	return router, saved
}

func TestACheckpointThatARestoreOvertakesIsToBeAskedForAgain(t *testing.T) {
	router, _ := mounted(t)
	answer, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/audit/checkpoint", nil)
	r.Header.Set("Authorization", "Bearer key")
	router.ServeHTTP(answer, r)
	require.Equal(t, http.StatusServiceUnavailable, answer.Code)
}

func TestTailsShareOnePollThatEndsSoonAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, saved := mounted(t)
		callers, leave := context.WithCancel(t.Context())
		tail := func(query string) *httptest.ResponseRecorder {
			answer, r := httptest.NewRecorder(), httptest.NewRequestWithContext(callers, http.MethodGet, "/v1/audit/records?wait_ms=30000"+query, nil)
			r.Header.Set("Authorization", "Bearer key")
			go router.ServeHTTP(answer, r)
			return answer
		}
		const filtered = 100
		plain := tail("")
		for range filtered {
			tail("&subject=nobody")
		}
		time.Sleep(time.Second)
		assert.EqualValues(t, 1, saved.polls.Load())

		saved.reads.Store(0)
		for range 1000 {
			saved.head.Add(1)
			time.Sleep(time.Millisecond)
		}
		synctest.Wait()
		assert.Contains(t, plain.Body.String(), `"records":[{"seq":`)
		assert.Less(t, saved.reads.Load(), int64(filtered*(2+time.Second/rereadPause)))

		leave()
		time.Sleep(2 * watchWait)
		assert.Zero(t, saved.polls.Load())
	})
}
