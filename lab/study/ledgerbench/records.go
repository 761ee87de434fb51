//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
)

// loadRecords reads the verdicts in a replica's log folder.
func (b *bench) loadRecords(dir string) error {
	log := disklog.Open(vfs.Default, dir, 0)
	defer log.Close()
	_, err := log.Scan(disklog.Start, func(e *raftpb.Entry, _ uint64, _ disklog.Place) error {
		command, _ := entry.DecodeCommand(e.GetData())
		for rest := command.Payload; e.GetType() == raftpb.EntryNormal && command.Kind == entry.KindSave && len(rest) > 0; {
			p, size, err := entry.NextProposal(rest)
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
		return fmt.Errorf("%s has no verdicts", dir)
	}
	return err
}

// useRecord gives a proposal one of the records, under a new challenge. Its signatures are
// still those of the old one, which makes no difference to their size.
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
	p.ID, p.Body = rec.Challenge.ID, rec.Encode()
}

// settle waits until no replica has packed or archived anything for a while.
func (b *bench) settle(ctx context.Context) error {
	var last, sum uint64
	changed := time.Now()
	return await(ctx, func() bool {
		status, _ := b.clients[0].Status(ctx)
		last, sum = sum, 0
		for _, m := range status.Members {
			sum += m.Packed + m.DiskBytes>>26
		}
		if sum != last {
			changed = time.Now()
		}
		return time.Since(changed) > 15*time.Second
	})
}

// lookUp times lookups of verdicts from all over the history.
func (b *bench) lookUp(ctx context.Context) error {
	c := b.clients[0]
	var waits []time.Duration
	for range 200 {
		page, err := c.Read(ctx, ledger.Query{Tenant: tenant, After: rand.Uint64N(uint64(b.saved.Load())), Limit: 1})
		if err != nil {
			return err
		}
		began := time.Now()
		saved, _, err := c.Find(ctx, page.Saved[0].ID)
		if waits = append(waits, time.Since(began)); err != nil || saved.Chain != page.Saved[0].Chain {
			return errors.Join(errors.New("a lookup gave another answer than a read"), err)
		}
	}
	slices.Sort(waits)
	fmt.Printf("  %d lookups: p50 %v, most %v\n", len(waits), waits[len(waits)/2].Round(time.Millisecond), slices.Max(waits).Round(time.Millisecond))
	return nil
}
