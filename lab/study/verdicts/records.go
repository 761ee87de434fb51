package verdicts

import (
	"encoding/binary"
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
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/load/keys"
)

// loadRecords reads the verifiers' keys, and the verdicts in a replica's log.
func (m *Maker) loadRecords(nodes string) error {
	folders, _ := filepath.Glob(filepath.Join(nodes, "*", "credentials")) // with none there are no verdicts
	var dir string
	m.signers = map[string]keys.Signer{}
	for _, folder := range folders {
		switch id, state, err := credentials.Load(folder); {
		case err != nil:
			return err
		case id.Role == identity.Verifier:
			m.signers[id.Name] = keys.FromSeed(state.Secrets[0])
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
			if rest = rest[size:]; p.IsDummy() {
				continue
			}
			rec, err := record.Decode(p.Body)
			if err != nil {
				return err
			}
			m.records = append(m.records, rec)
		}
		return nil
	})
	if err == nil && len(m.records) == 0 {
		return fmt.Errorf("%s has no verdicts", nodes)
	}
	return err
}

// useRecord gives a proposal one of the records, under a new challenge, for which its verifiers sign again.
func (m *Maker) useRecord(p *ledger.Proposal, issuedMs int64) {
	rec := *m.records[rand.IntN(len(m.records))]
	terms := rec.Challenge.Terms
	terms.Picks = slices.Clone(terms.Picks)
	for i := range terms.Picks {
		terms.Picks[i].Clock += time.Duration(issuedMs-terms.IssuedMs) * time.Millisecond
	}
	terms.Epoch, terms.IssuedMs, terms.Tenant, terms.Subject = p.Epoch, issuedMs, p.Tenant, p.Subject
	binary.BigEndian.PutUint64(terms.Random[:], rand.Uint64())
	rec.Challenge = challenge.New(terms)
	rec.Measurements = slices.Clone(rec.Measurements)
	for measurement, report := range signedReports(&rec) {
		if m.Unsigned {
			copy(report.Signature[:], m.noise[rand.IntN(noiseSize-len(report.Signature)):])
		} else {
			report.Signature = m.signers[report.Verifier].Sign(report.AppendSigned(nil, rec.Challenge.ID, terms.SubjectKey))
		}
		measurement.Report = report.Append(nil)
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
