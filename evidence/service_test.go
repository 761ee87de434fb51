package evidence_test

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"sort"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/protocol/chain"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
)

// service stands in for a cluster. Unlike a real one it will save and sign whatever it is given.
type service struct {
	*recordtest.Colorado
	t       testing.TB
	ring    *keyring.Ring
	log     []ledger.Saved
	fetches atomic.Int64
	zones   *region.Zones
	// nowMs is the ledger's time.
	nowMs int64
	// leapMs is added to it once, when a search begins.
	leapMs int64
	// leastSeq is raised by a restore.
	leastSeq uint64
	// careless makes reads ignore the subject.
	careless bool
	// released makes it lack the routes that 0.5.1 did.
	released bool
	// treeOf, if set, is the log that the tree is made of.
	treeOf []ledger.Saved
	// expired is how many of the first verdicts are no longer retained.
	expired int
	// onRead, if set, is called with the limit of each read of records.
	onRead func(limit int)
	// statement, if set, makes each statement.
	statement func() *api.Statement
}

func newService(tb testing.TB) *service {
	tb.Helper()
	_, auditKey, err := ed25519.GenerateKey(nil)
	require.NoError(tb, err)
	keys, err := keyring.NewKeys(auditKey)
	require.NoError(tb, err)
	ring, err := keyring.NewRing(keys)
	require.NoError(tb, err)
	return &service{Colorado: recordtest.NewColorado(tb), t: tb, ring: ring}
}

func (s *service) keys(context.Context) (api.JWKS, error) {
	s.fetches.Add(1)
	return s.ring.JWKS(), nil
}

func (s *service) decided(at geo.Point, edits ...func(*challenge.Terms)) *record.Record {
	c := s.Check(at, edits...)
	record.Decide(c)
	return c.Record
}

func (s *service) head() (head ledger.Head) {
	head.TimeMs = s.nowMs
	if len(s.log) > 0 {
		head.Seq, head.Chain = s.log[len(s.log)-1].Seq, s.log[len(s.log)-1].Chain
	}
	if s.expired > 0 {
		head.Expired, head.ExpiredChain = s.log[s.expired-1].Seq, s.log[s.expired-1].Chain
	}
	return head
}

func (s *service) save(rec *record.Record) *api.Verdict {
	head := s.head()
	saved := ledger.Saved{ID: rec.Challenge.ID, Tenant: "northline", Seq: max(head.Seq+1, s.leastSeq), TimeMs: rec.Challenge.IssuedMs + 20, Body: rec.Encode()}
	saved.Chain = chain.Next(head.Chain, saved.Seq, saved.TimeMs, sha256.Sum256(saved.Body))
	s.log = append(s.log, saved)
	signed, err := verdict.Of(saved, nil, s.ring, true)
	require.NoError(s.t, err)
	return signed
}

// grow saves n verdicts, of each outcome in turn, and returns the last.
func (s *service) grow(n int) (last *api.Verdict) {
	for i := range n {
		last = s.save(s.decided([]geo.Point{recordtest.Denver, recordtest.Cheyenne, recordtest.Casper}[i%3]))
	}
	return last
}

func (s *service) client() *client.Client {
	mux := http.NewServeMux()
	route := func(path string, answer func(r *http.Request) (any, error)) {
		mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			value, err := answer(r)
			if problem, refused := errors.AsType[*api.Problem](err); refused {
				w.Header().Set("Content-Type", "application/problem+json")
				w.WriteHeader(problem.Status)
				value, err = problem, nil
			}
			assert.NoError(s.t, err)
			body, err := json.Marshal(value)
			assert.NoError(s.t, err)
			_, _ = w.Write(body) // after a jump, the exporter hangs up on the pages that it had planned
		})
	}
	route("/v1/keys", func(r *http.Request) (any, error) { return s.keys(r.Context()) })
	route("/v1/audit/head", func(*http.Request) (any, error) { return verdict.Head("northline", s.head(), s.ring) })
	route("/v1/audit/records", func(r *http.Request) (any, error) {
		cursor, _ := strconv.ParseUint(r.FormValue("after"), 10, 64)
		after := max(s.expired, sort.Search(len(s.log), func(i int) bool { return s.log[i].Seq > cursor }))
		limit, err := strconv.Atoi(r.FormValue("limit"))
		if s.onRead != nil {
			s.onRead(limit)
		}
		page := api.RecordPage{Next: cursor}
		for _, v := range s.log[after:min(after+min(limit, 700), len(s.log))] { // A page may be short.
			if page.Next = v.Seq; s.selects(r, v) {
				stored, err := verdict.Record(v, s.ring)
				assert.NoError(s.t, err)
				page.Records = append(page.Records, stored)
			}
		}
		page.More = page.Next < s.head().Seq
		return page, err
	})
	s.routeProofs(route)
	s.routeExtracts(route)
	route("/v1/verdicts/{id}", func(r *http.Request) (any, error) {
		for _, saved := range s.log[s.expired:] {
			if saved.ID.String() == r.PathValue("id") {
				return verdict.Of(saved, nil, s.ring, true)
			}
		}
		return nil, api.Refuse(api.CodeNotFound, "no such verdict")
	})
	route("/v1/fleet/statement", func(*http.Request) (any, error) {
		token, err := verdict.Statement(s.statement(), s.ring)
		return api.SignedStatement{Token: token}, err
	})
	for _, v := range s.Verifiers {
		route("/v1/audit/listings/"+challenge.ListingIDOf(v.Listing).String(), func(*http.Request) (any, error) { return v.Listing, nil })
	}
	mux.HandleFunc("/v1/audit/regions/", func(w http.ResponseWriter, r *http.Request) {
		encoded := s.Region.Encode()
		if s.zones != nil && path.Base(r.URL.Path) == fmt.Sprintf("%x", s.zones.Hash()) {
			encoded = s.zones.Encode()
		}
		_, _ = w.Write(encoded)
	})
	server := httptest.NewTLSServer(mux)
	s.t.Cleanup(server.Close)
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	c, err := client.New(client.Config{URLs: []string{server.URL}, RootCAs: roots})
	require.NoError(s.t, err)
	s.t.Cleanup(c.Close)
	return c
}
