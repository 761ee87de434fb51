package store

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/geo"
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/protocol/wire"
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

// rushed returns a store that has applied so many seconds of four tenants' 100,000 verdicts a second, and some of their ids.
func rushed(b *testing.B, seconds int) (s *Store, ids []wire.ChallengeID) {
	b.Helper()
	s = benchStore(b, nil)
	tenants := []string{"north", "north", "north", "north", "north", "north", "stream", "stream", "book", "cobalt"}
	for index := range uint64(250 * seconds) {
		command := saves(18e11 + 4*int64(index))
		for n := range 400 {
			p := entry.Proposal{Tenant: tenants[n%len(tenants)], Subject: "bettor", ExpiresMs: command.TimeMs + 30_000, Body: []byte{1}}
			rand.Read(p.ID[:])
			binary.BigEndian.PutUint64(p.ID[:], uint64(command.TimeMs-int64(n%70))<<16)
			if command.Payload = p.Append(command.Payload); n%40 == 0 {
				ids = append(ids, p.ID)
			}
		}
		e := &raftpb.Entry{Term: new(uint64(1)), Index: new(index + 1), Data: command.Append(nil)}
		require.NoError(b, s.Write([]consensus.Write{{Entries: []*raftpb.Entry{e}}}))
		require.NoError(b, s.ApplyUpTo(index+1))
		time.Sleep(3 * time.Millisecond)
	}
	return s, ids
}

func BenchmarkRepeats(b *testing.B) {
	const seconds = 20
	s, ids := rushed(b, seconds)
	defer s.Close()
	written := s.index.Metrics().Total()
	for _, together := range []int{1, 20} {
		b.Run(fmt.Sprint(together, " repeats in a request"), func(b *testing.B) {
			for n := 0; b.Loop(); n++ {
				request := ids[len(ids)-together*(1+n%100):][:together]
				sorting, finding := s.Lookups(), s.Lookups()
				for _, id := range request {
					taken, _ := sorting.Has(id)
					_, found, _ := finding.FindInLog(id)
					require.True(b, taken && found)
				}
				sorting.Close()
				finding.Close()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*together), "ns/repeat")
			b.ReportMetric(float64(written.TableBytesCompacted)/(seconds*100_000), "compacted-bytes/verdict")
		})
	}
}
