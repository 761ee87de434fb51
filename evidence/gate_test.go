package evidence_test

import (
	"encoding/base64"
	"errors"
	"strings"
	"testing"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record/recordtest"
)

var wager = evidence.Want{Tenant: "northline", Subject: "alice", Region: "US-CO", Context: "wager 7", AnySubjectKey: true}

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

func TestGateTakesOnlyTheWaiverThatItIsToldOf(t *testing.T) {
	s := newService(t)
	gate, waivers := &evidence.Gate{Keys: s.keys}, []api.Waiver{api.WaiveAnchor, api.WaiveSurviveLiar}
	for _, asked := range waivers {
		saved := s.save(s.decided(recordtest.Denver, func(c *challenge.Terms) { c.Policy.Waive = []api.Waiver{asked} }))
		for _, told := range waivers {
			want := wager
			want.Policy.Waive = []api.Waiver{told}
			_, err := gate.Pass(t.Context(), saved.Token, want)
			assert.Equal(t, asked == told, err == nil, "asked %s, told %s: %v", asked, told, err)
		}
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
