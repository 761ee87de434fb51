package evidence_test

import (
	"encoding/base64"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/record/recordtest"
)

var wager = evidence.Want{Tenant: "northline", Subject: "alice", Region: "US-CO", Context: "wager 7"}

func TestGatePassesAFreshConfirmed(t *testing.T) {
	s := newService(t)
	gate := &evidence.Gate{Keys: s.keys}
	for range 3 {
		saved := s.save(s.decided(recordtest.Denver))
		claims, err := gate.Pass(t.Context(), saved.Token, wager)
		require.NoError(t, err)
		assert.Equal(t, saved.Finding, claims.Finding)
	}
	assert.EqualValues(t, 1, s.fetches.Load())
}

func TestGateStopsOtherOutcomesAndSaysWhatWasProven(t *testing.T) {
	s := newService(t)
	gate := &evidence.Gate{Keys: s.keys}
	for _, saved := range []*api.Verdict{s.save(s.decided(recordtest.Cheyenne)), s.save(s.decided(recordtest.Casper))} {
		claims, err := gate.Pass(t.Context(), saved.Token, wager)
		assert.Nil(t, claims)
		unconfirmed, ok := errors.AsType[*evidence.NotConfirmedError](err)
		require.True(t, ok, err)
		assert.Equal(t, saved.Finding, unconfirmed.Claims.Finding)
	}
}

func TestGateStopsAConfirmedThatIsNotTheOneWanted(t *testing.T) {
	s := newService(t)
	gate := &evidence.Gate{Keys: s.keys}
	type terms = challenge.Terms
	waive := func(waiver api.Waiver) func(*terms) { return func(c *terms) { c.Policy.Waive = []api.Waiver{waiver} } }
	accept := func(waiver api.Waiver) func(*evidence.Want) {
		return func(w *evidence.Want) { w.Policy.Waive = []api.Waiver{waiver} }
	}
	from := func(addresses ...string) func(*evidence.Want) {
		return func(w *evidence.Want) { w.Address = addresses }
	}
	for name, test := range map[string]struct {
		issue func(*terms)
		want  func(*evidence.Want)
		err   error
	}{
		"tenant":           {issue: func(c *terms) { c.Tenant = "eastline" }, err: evidence.ErrMismatch},
		"subject":          {issue: func(c *terms) { c.Subject = "Alice" }, err: evidence.ErrMismatch},
		"region":           {issue: func(c *terms) { c.Region = "US-OH" }, err: evidence.ErrMismatch},
		"no context":       {issue: func(c *terms) { c.Context = "" }, err: evidence.ErrMismatch},
		"context unwanted": {want: func(w *evidence.Want) { w.Context = "" }, err: evidence.ErrMismatch},
		"only the key":     {want: func(w *evidence.Want) { w.Data = new(dataproof.Commitment{Blocks: 1}.String()) }, err: evidence.ErrMismatch},
		"the wanted data": {
			issue: func(c *terms) { c.Data = &dataproof.Commitment{Blocks: 1} },
			want:  func(w *evidence.Want) { w.Data = new(dataproof.Commitment{Blocks: 1}.String()) },
		},
		"no anchor":         {issue: waive(api.WaiveAnchor), err: evidence.ErrMismatch},
		"a liar":            {issue: waive(api.WaiveSurviveLiar), err: evidence.ErrMismatch},
		"another waiver":    {issue: waive(api.WaiveAnchor), want: accept(api.WaiveSurviveLiar), err: evidence.ErrMismatch},
		"a wanted waiver":   {issue: waive(api.WaiveAnchor), want: accept(api.WaiveAnchor)},
		"a waiver unused":   {want: accept(api.WaiveAnchor)},
		"a misspelt waiver": {want: accept("anchors"), err: evidence.ErrBadWant},
		"one anchor":        {want: func(w *evidence.Want) { w.Policy.TwoAnchors = true }, err: evidence.ErrMismatch},
		"another key":       {want: func(w *evidence.Want) { w.SubjectKey = new("ed25519:other") }, err: evidence.ErrMismatch},
		"an empty key":      {want: func(w *evidence.Want) { w.SubjectKey = new("") }, err: evidence.ErrMismatch},
		"another border":    {want: func(w *evidence.Want) { w.RegionHash = new(strings.Repeat("0", 64)) }, err: evidence.ErrMismatch},
		"the address":       {want: from("::ffff:192.0.2.1")},
		"its prefix":        {want: from("2001:db8::/48", "192.0.2.0/24")},
		"another address":   {want: from("192.0.2.2"), err: evidence.ErrMismatch},
		"an empty address":  {want: from(""), err: evidence.ErrBadWant},
		"no addresses":      {want: from([]string{}...), err: evidence.ErrBadWant},
		"any address":       {want: from("0.0.0.0/0"), err: evidence.ErrBadWant},
		"too few":           {want: func(w *evidence.Want) { w.Policy.MinVerifiers = 5 }, err: evidence.ErrMismatch},
		"old":               {issue: func(c *terms) { c.IssuedMs -= 301_000 }, err: evidence.ErrStale},
		"from the future":   {issue: func(c *terms) { c.IssuedMs += 3_600_000 }, err: evidence.ErrStale},
		"slowed map":        {issue: func(c *terms) { c.Speed = 204 }, err: evidence.ErrLab},
		"older than wanted": {
			issue: func(c *terms) { c.IssuedMs -= 20_000 }, want: func(w *evidence.Want) { w.MaxAge = 10 * time.Second }, err: evidence.ErrStale,
		},
	} {
		t.Run(name, func(t *testing.T) {
			want, edits := wager, []func(*terms){}
			if test.issue != nil {
				edits = append(edits, test.issue)
			}
			if test.want != nil {
				test.want(&want)
			}
			saved := s.save(s.decided(recordtest.Denver, edits...))
			require.Equal(t, api.Confirmed, saved.Outcome)
			_, err := gate.Pass(t.Context(), saved.Token, want)
			require.ErrorIs(t, err, test.err)
			_, err = gate.Near(t.Context(), saved.Token, want, 100)
			require.ErrorIs(t, err, test.err, "nearness has the same protections")
		})
	}
}

func TestGateStopsForgeries(t *testing.T) {
	s, other := newService(t), newService(t)
	good := strings.Split(s.save(s.decided(recordtest.Denver)).Token, ".")
	bad := strings.Split(s.save(s.decided(recordtest.Casper)).Token, ".")
	head, err := verdict.Head("northline", s.head(), s.ring)
	require.NoError(t, err)
	kid, _ := s.ring.Signer()
	unsigned := base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none","typ":"JWT","kid":"` + kid + `"}`))
	gate := &evidence.Gate{Keys: s.keys}
	for name, token := range map[string]string{
		"empty":           "",
		"swapped claims":  bad[0] + "." + good[1] + "." + bad[2],
		"unsigned":        unsigned + "." + good[1] + ".",
		"another cluster": other.save(other.decided(recordtest.Denver)).Token,
		"a head":          head.Token,
	} {
		_, err := gate.Pass(t.Context(), token, wager)
		require.ErrorIs(t, err, evidence.ErrForged, name)
	}
}

func TestAStockLibraryVerifiesAVerdict(t *testing.T) {
	s := newService(t)
	key, _ := s.ring.JWKS().Keys[0].PublicKey()
	claims := jwt.MapClaims{}
	_, err := jwt.ParseWithClaims(s.save(s.decided(recordtest.Denver)).Token, claims, func(*jwt.Token) (any, error) { return key, nil },
		jwt.WithIssuer(api.Issuer), jwt.WithSubject("alice"), jwt.WithExpirationRequired())
	require.NoError(t, err)
	assert.Equal(t, "CONFIRMED", claims["outcome"])
}
