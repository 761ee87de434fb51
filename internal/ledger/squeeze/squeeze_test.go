package squeeze_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/squeeze"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
)

// saves returns an entry with a record of six reports for each edit.
func saves(tb testing.TB, colorado *recordtest.Colorado, edits ...func(*challenge.Terms)) []byte {
	tb.Helper()
	command := entry.Command{Kind: entry.KindSave}
	for _, edit := range edits {
		c := colorado.Check(recordtest.Denver, func(t *challenge.Terms) { rand.Read(t.Random[:]) }, edit)
		record.Decide(c)
		terms := &c.Record.Challenge
		p := entry.Proposal{ID: terms.ID, Tenant: terms.Tenant, Subject: terms.Subject, ExpiresMs: terms.ExpiresMs(), Body: c.Record.Encode()}
		command.Payload = p.Append(command.Payload)
	}
	return command.Append(nil)
}

func by(tenant, subject, context string) func(*challenge.Terms) {
	return func(t *challenge.Terms) { t.Tenant, t.Subject, t.Context = tenant, subject, context }
}

func TestATenantsRegionAndVerifiersAreSentOnce(t *testing.T) {
	colorado := recordtest.NewColorado(t)
	one := saves(t, colorado, by("north", "bettor-1", ""))
	two := saves(t, colorado, by("north", "bettor-1", ""), by("north", "bettor-2", ""))
	require.Less(t, len(squeeze.Append(nil, two))-len(squeeze.Append(nil, one)), len(one)-180)
}

func TestSizesTellNothingOfSubjectsContextsOrOtherTenants(t *testing.T) {
	colorado := recordtest.NewColorado(t)
	size := func(second func(*challenge.Terms)) int {
		return len(squeeze.Append(nil, saves(t, colorado, by("north", "a secret subject", "a secret context"), second)))
	}
	for _, tenant := range []string{"north", "south"} {
		require.Equal(t, size(by(tenant, "the wrong guess.", "the wrong guess.")), size(by(tenant, "a secret subject", "a secret context")))
	}
	require.Equal(t, size(by("south", "s", "")), size(func(terms *challenge.Terms) {
		by("south", "s", "")(terms)
		terms.RegionHash[0]++
		terms.Picks[0].Listing[0]++
	}))
}

func FuzzSqueeze(f *testing.F) {
	data := saves(f, recordtest.NewColorado(f), by("north", "a", ""), by("south", "", "c"), by("north", "a", ""))
	for _, seed := range [][]byte{data, data[:len(data)/2], data[:entry.HeaderSize], nil} {
		f.Add(seed)
		f.Add(squeeze.Append(nil, seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = squeeze.Decode(data, squeeze.MostBytes)
		encoded := squeeze.Append(nil, data)
		decoded, err := squeeze.Decode(encoded, squeeze.MostBytes)
		require.NoError(t, err)
		require.Equal(t, string(data), string(decoded))
		_, err = squeeze.Decode(encoded[:len(encoded)-1], squeeze.MostBytes)
		require.Error(t, err)
	})
}

func BenchmarkSqueeze(b *testing.B) {
	const count = 400
	var edits []func(*challenge.Terms)
	for n := range count {
		edits = append(edits, by("northline", fmt.Sprint("bettor-", n), ""))
	}
	data := saves(b, recordtest.NewColorado(b), edits...)
	encoded := squeeze.Append(nil, data)
	for name, do := range map[string]func(){
		"encode": func() { encoded = squeeze.Append(encoded[:0], data) },
		"decode": func() { _, _ = squeeze.Decode(encoded, squeeze.MostBytes) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				do()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/save")
			b.ReportMetric(float64(len(data)-len(encoded))/count, "bytes-saved/save")
		})
	}
}
