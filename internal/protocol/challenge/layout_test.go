package challenge_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/dataproof"
)

func requireLayout(t *testing.T, c challenge.Challenge) {
	t.Helper()
	var l challenge.Layout
	of := func(s challenge.Span) string { return string(c.Body[s.From:s.To]) }
	require.True(t, l.Find(c.Body))
	require.Equal(t, c.Subject, of(l.Subject))
	require.Contains(t, of(l.Region), c.Region+string(c.RegionHash[:]))
	require.Len(t, c.Picks, l.PickCount)
	for i, pick := range c.Picks {
		require.Contains(t, of(l.Picks[i]), pick.Verifier+string(pick.Listing[:]))
	}
}

func TestALayoutIsFoundBehindAnyOptionalFields(t *testing.T) {
	for _, edit := range []func(*challenge.Terms){
		func(*challenge.Terms) {},
		func(c *challenge.Terms) { c.Picks = append(c.Picks, challenge.Pick{Verifier: "old", Run: 1 << 40}) },
		func(c *challenge.Terms) { c.NearKm, c.Device = new(1.0/3), &api.DevicePosition{AccuracyKm: 0.05} },
		func(c *challenge.Terms) { c.Link.PatienceMs = 900 },
		func(c *challenge.Terms) { c.Slot, c.Data = true, new(dataproof.Commitment) },
	} {
		terms := example().Terms
		edit(&terms)
		requireLayout(t, challenge.New(terms))
	}
}
