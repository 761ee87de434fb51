package store

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/geo"
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
)

// benchVerdicts come at 100,000 a second.
const benchVerdicts = 200_000

// benchEntries returns records with six reports, each under its own challenge and with random bytes for signatures.
func benchEntries(b *testing.B, perEntry int) (entries []*raftpb.Entry) {
	b.Helper()
	colorado, judged := recordtest.NewColorado(b), make([]*record.Record, 1024)
	for n := range judged {
		c := colorado.Check(geo.Point{Lat: 38 + float64(n%97)/40, Lon: -105 + float64(n%89)/100})
		record.Decide(c)
		judged[n] = c.Record
	}
	for n := 0; n < benchVerdicts; {
		command := saves(18e11 + int64(n/100))
		for range perEntry {
			rec := *judged[n%len(judged)]
			terms := rec.Challenge.Terms
			terms.IssuedMs, terms.Subject = command.TimeMs-int64(n%50), "bettor-"+rand.Text()[:6]
			rand.Read(terms.Random[:])
			rand.Read(terms.SubjectKey[:])
			rec.Challenge, rec.Measurements = challenge.New(terms), slices.Clone(rec.Measurements)
			for _, m := range rec.Measurements {
				rand.Read(m.Report[len(m.Report)-64:])
			}
			p := entry.Proposal{ID: rec.Challenge.ID, Tenant: terms.Tenant, Subject: terms.Subject, ExpiresMs: terms.ExpiresMs(), Body: rec.Encode()}
			command.Payload, n = p.Append(command.Payload), n+1
		}
		entries = append(entries, &raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(len(entries) + 1)), Data: command.Append(nil)})
	}
	return entries
}

func benchStore(b *testing.B, entries []*raftpb.Entry) *Store {
	b.Helper()
	s, err := Open(Options{FS: vfs.Default, Dir: b.TempDir(), Log: slog.New(slog.DiscardHandler), Window: 128 << 20})
	require.NoError(b, err)
	for some := range slices.Chunk(entries, 100) {
		require.NoError(b, s.Write([]consensus.Write{{Entries: some}}))
	}
	return s
}

func BenchmarkApply(b *testing.B) {
	for _, perEntry := range []int{1, 20, 200} {
		b.Run(fmt.Sprint(perEntry, " in an entry"), func(b *testing.B) {
			entries := benchEntries(b, perEntry)
			for b.Loop() {
				b.StopTimer()
				s := benchStore(b, entries)
				b.StartTimer()
				require.NoError(b, s.ApplyUpTo(uint64(len(entries))))
				require.NoError(b, s.Close())
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*benchVerdicts), "ns/verdict")
		})
	}
}

func BenchmarkPack(b *testing.B) {
	entries := benchEntries(b, 20)
	var verdicts, bytes uint64
	for b.Loop() {
		b.StopTimer()
		s := benchStore(b, entries)
		require.NoError(b, s.ApplyUpTo(uint64(len(entries))))
		s.opts.Window = s.Applied().logBytes / 2
		b.StartTimer()
		for packed := true; packed; {
			var err error
			packed, err = s.Pack(b.Context(), s.Applied().Index)
			require.NoError(b, err)
		}
		b.StopTimer()
		verdicts += s.Snapshot().Verdicts
		for _, info := range s.Snapshot().Packs {
			bytes += info.Bytes
		}
		require.NoError(b, s.Close())
		b.StartTimer()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(verdicts), "ns/verdict")
	b.ReportMetric(float64(bytes)/float64(verdicts), "bytes/verdict")
}
