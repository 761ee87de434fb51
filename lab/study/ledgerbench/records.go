package ledgerbench

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/api"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/wire"
)

// loadRecords reads the verifiers' keys, and the verdicts in a replica's log.
func (b *bench) loadRecords() error {
	folders, _ := filepath.Glob(filepath.Join(b.nodes, "*", "credentials")) // with none there are no verdicts
	var dir string
	b.signers = map[string]*quickSigner{}
	for _, folder := range folders {
		switch id, state, err := credentials.Load(folder); {
		case err != nil:
			return err
		case id.Role == identity.Verifier:
			b.signers[id.Name] = newQuickSigner(state.Secrets[0])
		case id.Role == identity.Ledger:
			dir = filepath.Join(filepath.Dir(folder), "data", "log")
		}
	}
	log := disklog.Open(vfs.Default, dir, 0)
	defer log.Close()
	_, err := log.Scan(disklog.Start, func(e *raftpb.Entry, _ uint64, _ disklog.Place) error {
		command, _ := entry.DecodeCommand(e.GetData())
		for rest := command.Payload; e.GetType() == raftpb.EntryNormal && command.Kind.Saves() && len(rest) > 0; {
			p, size, err := command.Kind.NextProposal(rest)
			if err != nil {
				return err
			}
			rec, err := record.Decode(p.Body)
			if err != nil {
				return err
			}
			b.records, rest = append(b.records, rec), rest[size:]
		}
		return nil
	})
	if err == nil && len(b.records) == 0 {
		return fmt.Errorf("%s has no verdicts", b.nodes)
	}
	return err
}

// useRecord gives a proposal one of the records, under a new challenge, for which its verifiers sign again.
func (b *bench) useRecord(p *ledger.Proposal, issuedMs int64) {
	rec := *b.records[rand.IntN(len(b.records))]
	terms := rec.Challenge.Terms
	terms.Picks = slices.Clone(terms.Picks)
	for i := range terms.Picks {
		terms.Picks[i].Clock += time.Duration(issuedMs-terms.IssuedMs) * time.Millisecond
	}
	terms.Epoch, terms.IssuedMs, terms.Tenant, terms.Subject = p.Epoch, issuedMs, p.Tenant, p.Subject
	binary.BigEndian.PutUint64(terms.Random[:], rand.Uint64())
	rec.Challenge = challenge.New(terms)
	rec.Measurements = slices.Clone(rec.Measurements)
	for m, report := range signedReports(&rec) {
		report.Signature = b.signers[report.Verifier].sign(report.AppendSigned(nil, rec.Challenge.ID, terms.SubjectKey))
		m.Report = report.Append(nil)
	}
	p.ID, p.Body = rec.Challenge.ID, rec.Encode()
}

func signedReports(rec *record.Record) iter.Seq2[*record.Measurement, wire.Report] {
	return func(yield func(*record.Measurement, wire.Report) bool) {
		for i := range rec.Measurements {
			m := &rec.Measurements[i]
			if report, err := wire.ParseReport(m.Report); err == nil && m.Discard != api.DiscardBadSignature && !yield(m, report) {
				return
			}
		}
	}
}

// packed counts the verdicts that have left a replica's log.
func (b *bench) packed(replica string) uint64 {
	snap, err := store.ReadSnapshot(vfs.Default, filepath.Join(b.dir, replica))
	if err != nil {
		return 0
	}
	return snap.Verdicts
}

// printSizes gives those of the first replica.
func (b *bench) printSizes(ctx context.Context) error {
	snap, err := store.ReadSnapshot(vfs.Default, filepath.Join(b.dir, names[0]))
	if err != nil {
		return err
	}
	var packed uint64
	for _, info := range snap.Packs {
		packed += info.Bytes
	}
	status, err := b.clients[0].Status(ctx)
	if err == nil {
		fmt.Printf("  %d verdicts are in %d packs (%d archived), at %d bytes each; %d MB are on a replica's disk\n",
			snap.Verdicts, len(snap.Packs), snap.Archived, packed/max(snap.Verdicts, 1), status.Members[0].DiskBytes/1e6)
	}
	return err
}

// settle waits until no replica has packed or archived anything for a while.
func (b *bench) settle(ctx context.Context) error {
	var last, sum uint64
	changed := time.Now()
	err := await(ctx, func() bool {
		time.Sleep(time.Second)
		status, _ := b.clients[0].Status(ctx)
		last, sum = sum, 0
		for _, m := range status.Members {
			sum += m.Packed + m.DiskBytes>>26
		}
		if sum != last {
			changed = time.Now()
		}
		return time.Since(changed) > 30*time.Second
	})
	return errors.Join(err, b.printSizes(ctx))
}
