package auditor

import (
	"context"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/lab/check/history"
)

// auditorOf reads a log of that many unsigned verdicts, in short pages, whose head says what head returns.
func auditorOf(t *testing.T, verdicts uint64, head func() uint64) Auditor {
	t.Helper()
	routes := http.NewServeMux()
	routes.HandleFunc("/v1/audit/head", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, `{"seq":%d}`, head()) })
	routes.HandleFunc("/v1/audit", func(w http.ResponseWriter, r *http.Request) {
		after, _ := strconv.ParseUint(r.FormValue("after"), 10, 64)
		limit, _ := strconv.ParseUint(r.FormValue("limit"), 10, 64)
		page := api.AuditPage{Next: max(after, min(after+limit, after+300, verdicts))}
		for seq := after + 1; seq <= page.Next; seq++ {
			page.Verdicts = append(page.Verdicts, api.Verdict{Finding: api.Finding{Seq: seq, Challenge: fmt.Sprint("c", seq)}})
		}
		page.More = page.Next < verdicts
		assert.NoError(t, json.MarshalWrite(w, &page))
	})
	server := httptest.NewTLSServer(routes)
	t.Cleanup(server.Close)
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	c, err := client.New(client.Config{URLs: []string{server.URL}, RootCAs: roots})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return Auditor{Tenant: "t", Client: c, Found: &history.Violations{}}
}

func TestAReaderKeepsOrderAndLooksPastTheHead(t *testing.T) {
	a := auditorOf(t, 2005, func() uint64 { return 2000 })
	tokens, err := history.NewTokens([]byte(`{}`))
	require.NoError(t, err)
	a.Tenants = 1000 // so that it does not read ahead
	reader := &Reader{Auditor: a, Tokens: tokens, KeepLines: true}
	log, err := reader.ReadTo(t.Context(), 700)
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(log.Verdicts), 700)
	rest, err := reader.ReadRest(t.Context())
	require.NoError(t, err)
	log = Log{append(log.Verdicts, rest.Verdicts...), append(log.Lines, rest.Lines...)}
	require.Len(t, log.Verdicts, 2005)
	require.Len(t, log.Lines, 2005)
	for i, v := range log.Verdicts {
		require.Equal(t, uint64(i+1), v.Seq)
	}
	assert.Equal(t, history.BadToken, a.Found.List()[0].Rule)
	assert.Equal(t, 2005, a.Found.List()[0].Count)
}

func TestWatchNotesEachHeadAndOneThatIsGone(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var asked atomic.Uint64
	a := auditorOf(t, 1, func() uint64 {
		if asked.Load() == 3 {
			stop()
		}
		return asked.Add(1) - 1
	})
	reads := a.Watch(ctx, time.Now())
	require.Len(t, reads, 2)
	assert.Zero(t, reads[0].Seq)
	assert.Equal(t, "c1", reads[1].Challenge)
	require.Len(t, a.Found.List(), 1)
	assert.Equal(t, history.StaleRead, a.Found.List()[0].Rule)
}
