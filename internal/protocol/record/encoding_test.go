package record_test

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/protocol/wire"
)

// varied returns decided records that have, between them, every optional field and every form of report.
func varied(tb testing.TB, colorado *recordtest.Colorado) map[string]*record.Record {
	tb.Helper()
	holder := recordtest.NewHolder(tb, true)
	cases := map[string]record.Case{
		"carried":     colorado.Carried(recordtest.Denver, holder, nil, nil, func(r *wire.Report) { r.Run++ }),
		"bad answers": colorado.Carried(recordtest.Denver, holder, func(r *wire.Report) { r.Carried.Answers[0].Nonce[0]++ }),
	}
	for name, edit := range map[string]func(*challenge.Terms){
		"plain":     func(*challenge.Terms) {},
		"a device":  withDevice(recordtest.Denver, 0.05),
		"a limit":   func(c *challenge.Terms) { c.NearKm, c.Reference = new(0.0), api.ReferenceFail },
		"wide runs": func(c *challenge.Terms) { c.Picks[2].Run = 1 << 63 },
		"down":      func(c *challenge.Terms) { c.VerifiersDown, c.Spares, c.Speed = true, 2, 205.0/3 },
		"expected":  func(c *challenge.Terms) { c.Expect = []netip.Prefix{netip.MustParsePrefix("2001:db8::/48")} },
		"a slot": func(c *challenge.Terms) {
			c.Data, c.Slot, c.Epoch, c.Random, c.Picks[0].Clock = &enrolled, true, 7, [8]byte{}, time.Hour+1
		},
	} {
		cases[name] = colorado.Check(recordtest.Denver, edit)
	}
	for name, edit := range map[string]func(*wire.Report){
		"another address": func(r *wire.Report) { r.Addr = netip.MustParseAddr("2001:db8::1") },
		"stalled":         func(r *wire.Report) { r.Status, r.RTT = wire.Stalled, 0 },
		"counted":         func(r *wire.Report) { r.Data, r.Limit, r.Slow = true, time.Millisecond, 3 },
		"another name":    func(r *wire.Report) { r.Verifier = "other" },
		"an hour":         func(r *wire.Report) { r.RTT = wire.MaxRTT },
	} {
		c, report := colorado.Check(recordtest.Cheyenne), colorado.Report(1, recordtest.Cheyenne)
		edit(&report)
		c.Record.Measurements[1].Report = colorado.Sign(1, &c.Record.Challenge, report)
		c.Record.Measurements[3].Health, c.Record.Measurements[5].Report = api.DiscardSetAside, nil
		cases[name] = c
	}
	records := map[string]*record.Record{}
	for name, c := range cases {
		record.Decide(c)
		c.Record.Challenge.Policy = api.Policy{SurviveLiar: true, Anchor: true} // A decoded policy states its protections.
		records[name] = c.Record
	}
	return records
}

func TestEncodingKeepsEverything(t *testing.T) {
	for name, rec := range varied(t, recordtest.NewColorado(t)) {
		body := rec.Encode()
		decoded, err := record.Decode(body)
		require.NoError(t, err, name)
		assert.Equal(t, rec, decoded, name)
		for size := range body {
			_, err := record.Decode(body[:size])
			require.Error(t, err, "%s, cut to %d bytes", name, size)
		}
	}
}

func TestEveryFormatGivesTheSameFindingAndEvidence(t *testing.T) {
	colorado := recordtest.NewColorado(t)
	var findings []api.Finding
	var radii [][]float64
	var rules []int
	for _, colorado.Format = range []byte{2, 3, 4, 0} {
		c := colorado.Check(recordtest.Denver)
		record.Decide(c)
		saved, err := record.Decode(c.Record.Encode())
		require.NoError(t, err)
		finding, km := saved.Finding(), []float64{}
		for _, w := range saved.Measurements {
			km = append(km, w.RadiusKm)
		}
		rules = append(rules, finding.Rule)
		finding.Challenge, finding.Rule = "", 0
		findings, radii = append(findings, finding), append(radii, km)
		assert.Equal(t, findings[0], finding)
		assert.Equal(t, radii[0], km)
	}
	assert.Equal(t, []int{2, 2, 2, 3}, rules)
}

func TestARebuiltReportVerifiesWithTheStandardLibrary(t *testing.T) {
	colorado := recordtest.NewColorado(t)
	saved, err := record.Decode(varied(t, colorado)["plain"].Encode())
	require.NoError(t, err)
	for i, w := range saved.Measurements {
		key, err := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(colorado.Verifiers[i].Key, "ed25519:"))
		require.NoError(t, err)
		signed := len(w.Report) - ed25519.SignatureSize
		message := fmt.Appendf(nil, "regioncheck report v1\x00%s%s%s", saved.Challenge.ID[:], saved.Challenge.SubjectKey[:], w.Report[:signed])
		assert.True(t, ed25519.Verify(key, message, w.Report[signed:]))
	}
}

func TestARecordOfSixReportsIsSmallAndHasNoHint(t *testing.T) {
	c := recordtest.NewColorado(t).Check(recordtest.Denver, func(c *challenge.Terms) { c.Hint = new(api.Point(recordtest.Denver)) })
	record.Decide(c)
	body := c.Record.Encode()
	assert.LessOrEqual(t, len(body), 700)
	saved, err := record.Decode(body)
	require.NoError(t, err)
	assert.Nil(t, saved.Challenge.Hint)
	assert.Equal(t, c.Record.Challenge.ID, saved.Challenge.ID)
}

func FuzzDecode(f *testing.F) {
	colorado := recordtest.NewColorado(f)
	for _, rec := range varied(f, colorado) {
		f.Add(rec.Encode())
	}
	colorado.Format = 3
	older := colorado.Check(recordtest.Denver)
	record.Decide(older)
	f.Add(older.Record.Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		rec, err := record.Decode(body)
		if err != nil {
			return
		}
		require.Equal(t, body, rec.Encode(), "a record has one encoding")
		require.Len(t, rec.Evidence(body).Measurements, rec.Claims(body, record.Place{}).Picked)
	})
}

func BenchmarkEncoding(b *testing.B) {
	colorado := recordtest.NewColorado(b)
	for _, colorado.Format = range []byte{3, 0} {
		c := colorado.Check(recordtest.Denver, func(c *challenge.Terms) { c.Hint = new(api.Point(recordtest.Denver)) })
		record.Decide(c)
		body := c.Record.Encode()
		b.Run(fmt.Sprint("encode format ", body[0]), func(b *testing.B) {
			for b.Loop() {
				c.Record.Encode()
			}
			b.ReportMetric(float64(len(body)), "bytes")
		})
		b.Run(fmt.Sprint("decode format ", body[0]), func(b *testing.B) {
			for b.Loop() {
				_, _ = record.Decode(body)
			}
		})
	}
}
