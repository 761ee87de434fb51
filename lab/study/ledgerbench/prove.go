//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/tree"
)

// prove asks for the latest tree ten times a second, under load, and for the proof of one verdict in it.
func (b *bench) prove(ctx context.Context) error {
	return b.measure(ctx, b.beside, func() error {
		var waits []time.Duration
		for start := time.Now(); time.Since(start) < 15*time.Second; time.Sleep(100 * time.Millisecond) {
			began := time.Now()
			if err := proveOne(ctx, b.clients[0]); err != nil {
				return err
			}
			waits = append(waits, time.Since(began).Round(100*time.Microsecond))
		}
		first := waits[0]
		slices.Sort(waits)
		fmt.Printf("  %d checkpoints, each with a proof: the first %v, p50 %v\n", len(waits), first, waits[len(waits)/2])
		return nil
	})
}

func proveOne(ctx context.Context, c *ledger.Client) error {
	end, err := c.Head(ctx, tenant)
	if err != nil || end.Seq == 0 {
		return err
	}
	latest, err := c.Prove(ctx, ledger.ProofQuery{Tenant: tenant, Frontier: end.Seq})
	if err != nil {
		return err
	}
	page, err := c.Read(ctx, ledger.Query{Tenant: tenant, After: rand.Uint64N(end.Seq), Limit: 1})
	if err != nil {
		return err
	}
	head, leaf := latest.Frontier.Head(), tree.Leaf{Seq: page.Saved[0].Seq, Chain: page.Saved[0].Chain}
	proofs, err := c.Prove(ctx, ledger.ProofQuery{Tenant: tenant, Size: head.Size, Seqs: []uint64{leaf.Seq}})
	if err == nil && !head.Includes(leaf, proofs.Inclusions[0].Index, proofs.Inclusions[0].Hashes) {
		return fmt.Errorf("the proof of verdict %d is wrong", leaf.Seq)
	}
	return err
}
