package evidence_test

import (
	"errors"
	"math"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
)

func TestNearPassesUpToTheSignedBound(t *testing.T) {
	s := newService(t)
	gate := &evidence.Gate{Keys: s.keys}
	saved := s.save(s.decided(recordtest.Cheyenne))
	require.Greater(t, *saved.MaxKmOutside, 15.0)

	want := wager
	claims, err := gate.Near(t.Context(), saved.Token, want, *saved.MaxKmOutside)
	require.NoError(t, err)
	assert.Equal(t, api.Inconclusive, claims.Outcome)

	want.AnySubjectKey, want.SubjectKey, want.RegionHash = false, &claims.SubjectKey, &claims.RegionHash
	_, err = gate.Near(t.Context(), saved.Token, want, *saved.MaxKmOutside-0.001)
	far, ok := errors.AsType[*evidence.NotNearError](err)
	require.True(t, ok, err)
	assert.Equal(t, saved.Finding, far.Claims.Finding)

	for _, km := range []float64{-1, math.NaN(), math.Inf(1), 20_016} {
		_, err = gate.Near(t.Context(), saved.Token, want, km)
		require.ErrorIs(t, err, evidence.ErrBadWant, km)
	}
}

func TestNearRefusesAnotherAddress(t *testing.T) {
	s := newService(t)
	saved := s.save(s.decided(recordtest.Denver, func(c *challenge.Terms) { c.Expect = []netip.Prefix{netip.MustParsePrefix("198.51.100.7/32")} }))
	require.Equal(t, api.ReasonAddressMismatch, saved.Reason)
	assert.Equal(t, []string{"192.0.2.1"}, saved.Addresses)
	_, err := (&evidence.Gate{Keys: s.keys}).Near(t.Context(), saved.Token, wager, 20_000)
	require.ErrorAs(t, err, new(*evidence.NotNearError))
}

func TestOneReportProvesNoAddressAndNoNearness(t *testing.T) {
	s := newService(t)
	c := s.Check(recordtest.Denver)
	clear(c.Record.Measurements[1:])
	record.Decide(c)
	saved := s.save(c.Record)
	assert.Empty(t, saved.Addresses)
	_, err := (&evidence.Gate{Keys: s.keys}).Near(t.Context(), saved.Token, wager, 20_000)
	require.ErrorAs(t, err, new(*evidence.NotNearError))
}

func TestNearRefusesTheFirstRule(t *testing.T) {
	s := newService(t)
	s.Format = challenge.FirstFormat
	c := s.Check(recordtest.Denver)
	record.Decide(c)
	gate, saved := &evidence.Gate{Keys: s.keys}, s.save(c.Record)
	_, err := gate.Pass(t.Context(), saved.Token, wager)
	require.NoError(t, err, "it asked for both protections")
	_, err = gate.Near(t.Context(), saved.Token, wager, 20_000)
	require.ErrorAs(t, err, new(*evidence.NotNearError))
}
