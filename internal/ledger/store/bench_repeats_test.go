package store

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/wire"
)

// A rush makes the entries of 100,000 saves a second. Its tenants' shares follow Zipf's law.
type rush struct {
	*Store
	b       *testing.B
	random  *rand.Rand
	tenants *rand.Zipf
	body    []byte
	ids     []wire.ChallengeID
}

const rushEntry = 400 // saves, which come in 4 ms

func newRush(b *testing.B, tenants int) *rush {
	b.Helper()
	r := &rush{Store: benchStore(b, nil), b: b, random: rand.New(rand.NewPCG(1, 2)), body: make([]byte, 700)}
	r.tenants = rand.NewZipf(r.random, 1.01, 4, uint64(tenants-1))
	b.Cleanup(func() { require.NoError(b, r.Close()) })
	return r
}

// lately returns the id of a save from 100 to 200 ms ago.
func (r *rush) lately() wire.ChallengeID { return r.ids[len(r.ids)-10_000-r.random.IntN(10_000)] }

// apply writes an entry of first saves or of duplicates, and returns how long it took to apply.
func (r *rush) apply(duplicates bool) time.Duration {
	index := r.Applied().Index + 1
	command := saves(18e11 + 4*int64(index))
	command.Payload = make([]byte, 0, rushEntry*800)
	for range rushEntry {
		p := entry.Proposal{Tenant: fmt.Sprint("tenant-", r.tenants.Uint64()), Subject: "bettor", ExpiresMs: command.TimeMs + 30_000, Body: r.body}
		if duplicates {
			p.ID = r.lately()
		} else {
			binary.BigEndian.PutUint64(p.ID[:], uint64(command.TimeMs-r.random.Int64N(200))<<16)
			binary.BigEndian.PutUint64(p.ID[8:], r.random.Uint64())
			r.ids = append(r.ids, p.ID)
		}
		command.Payload = p.Append(command.Payload)
	}
	e := &raftpb.Entry{Term: new(uint64(1)), Index: &index, Data: command.Append(nil)}
	require.NoError(r.b, r.Write([]consensus.Write{{Entries: []*raftpb.Entry{e}}}))
	began := time.Now()
	require.NoError(r.b, r.ApplyUpTo(index))
	return time.Since(began)
}

// BenchmarkRush gives the applier's time for a first save and for a duplicate, and the leader's for the answer to a repeat.
// Run it with -benchtime 1000x, which writes 600 MB.
func BenchmarkRush(b *testing.B) {
	for _, tenants := range []int{4, 200} {
		b.Run(fmt.Sprint(tenants, " tenants"), func(b *testing.B) {
			r := newRush(b, tenants)
			for range 50 {
				r.apply(false)
			}
			var firsts, duplicates, answers time.Duration
			for b.Loop() {
				firsts += r.apply(false)
				duplicates += r.apply(true)
				began := time.Now()
				for range rushEntry / 20 {
					sorting, finding := r.Lookups(), r.Lookups()
					for range 20 {
						id := r.lately()
						taken, _ := sorting.Has(id)
						if _, found, _ := finding.FindInLog(id); !taken || !found {
							b.Fatal("a verdict is missing")
						}
					}
					sorting.Close()
					finding.Close()
				}
				answers += time.Since(began)
			}
			b.ReportMetric(float64(firsts)/float64(b.N*rushEntry), "ns/first")
			b.ReportMetric(float64(duplicates)/float64(b.N*rushEntry), "ns/duplicate")
			b.ReportMetric(float64(answers)/float64(b.N*rushEntry), "ns/answer")
		})
	}
}

// BenchmarkFirstSaves is for a profile of a follower's store, with the log's writes and the index's flushes and compactions.
func BenchmarkFirstSaves(b *testing.B) {
	for _, tenants := range []int{4, 200} {
		b.Run(fmt.Sprint(tenants, " tenants"), func(b *testing.B) {
			r := newRush(b, tenants)
			var applying time.Duration
			for b.Loop() {
				applying += r.apply(false)
			}
			b.ReportMetric(float64(applying)/float64(b.N*rushEntry), "ns/first")
		})
	}
}
