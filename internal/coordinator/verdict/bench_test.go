package verdict_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/decision"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/protocol/signed"
)

// BenchmarkTerms times a coordinator's work on one check that depends on its terms: reading the ask, sealing and opening the
// challenge, judging, encoding and signing. It leaves out picking, the roll call and the save.
func BenchmarkTerms(b *testing.B) {
	colorado := recordtest.NewColorado(b)
	keys, err := keyring.NewKeys(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	require.NoError(b, err)
	ring, err := keyring.NewRing(keys)
	require.NoError(b, err)
	zones, err := region.ParseZones([]byte(recordtest.ZonesFile), region.Options{NameBy: "name"})
	require.NoError(b, err)
	ask := api.Ask{
		Region: "US-CO", Subject: "alice", SubjectKey: colorado.Verifiers[0].Key,
		NearKm: new(2500.0), Device: &api.DevicePosition{Position: api.Point(recordtest.Denver), AccuracyKm: 0.02},
	}
	withDevice := func(t *challenge.Terms) { t.NearKm, t.Device = ask.NearKm, ask.Device }
	first := colorado.Check(recordtest.Denver, withDevice)
	record.Decide(first)
	earlier, err := verdict.Of(ledger.Saved{Body: first.Record.Encode()}, nil, ring, false)
	require.NoError(b, err)

	run := func(name string, edit func(*challenge.Terms)) {
		b.Run(name, func(b *testing.B) {
			c := colorado.Check(recordtest.Denver, withDevice, edit)
			if c.Record.Challenge.HasZones() {
				c.Zones = zones
			}
			request, err := json.Marshal(ask)
			require.NoError(b, err)
			b.ReportAllocs()
			for b.Loop() {
				var read api.Ask
				require.NoError(b, web.Unmarshal(request, &read))
				if read.Previous != "" {
					_, err = signed.Open[api.Claims](read.Previous, ring.JWKS().Keys, api.VerdictType)
					require.NoError(b, err)
				}
				issued := challenge.New(c.Record.Challenge.Terms)
				c.Record.Challenge, err = challenge.Open(issued.Seal(ring.Seal()), ring.SealKey)
				require.NoError(b, err)
				record.Decide(c)
				_, err = verdict.Of(ledger.Saved{Body: c.Record.Encode()}, c.Record, ring, false)
				require.NoError(b, err)
			}
			require.Equal(b, api.Confirmed, c.Record.Judgement.Outcome)
			b.ReportMetric(float64(len(c.Record.Encode())), "B/record")
		})
	}
	run("device", func(*challenge.Terms) {})
	run("recheck", func(t *challenge.Terms) {
		t.Extras = challenge.Extras{Trigger: api.TriggerTimer, Recheck: api.Recheck{SpeedKmh: 105, MaxSeconds: 1200}, MeasuredMs: t.IssuedMs}
	})
	run("zones", func(t *challenge.Terms) { t.ZonesHash = zones.Hash() })
	ask.Previous = earlier.Token
	run("previous", func(t *challenge.Terms) {
		t.Origin = decision.OriginOf(new(first.Record.Claims(nil, record.Place{})), t.IssuedMs/1000)
	})
}
