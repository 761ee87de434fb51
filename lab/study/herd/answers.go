package herd

// This file checks every answer: as it comes, and against the ledger once the load has ended.

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"sync/atomic"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/ledger"
	"regioncheck/lab/study/rig"
)

// An answer is the number that a check's verdict was given, or 0. Two coordinators may race to set it.
type answer = atomic.Uint64

// A receipt is what the ledger must hold under a number.
type receipt struct{ seq, digest uint64 }

var digestSeed = maphash.MakeSeed()

func receiptFor(s *ledger.Saved) receipt {
	return receipt{s.Seq, maphash.Bytes(digestSeed, s.ID[:]) ^ maphash.Bytes(digestSeed, s.Body)}
}

// answers has the receipts of one coordinator by tenant, and the first answer that was wrong.
type answers struct {
	receipts map[string][]receipt
	wrong    error
}

func newAnswers() answers { return answers{receipts: map[string][]receipt{}} }

// take checks an answer, and reports whether it is the check's first.
func (a *answers) take(k *check, saved *ledger.Saved) (first bool) {
	first = k.answer.CompareAndSwap(0, saved.Seq)
	switch {
	case saved.Seq == 0 || saved.ID != k.ID || saved.Tenant != k.Tenant || !bytes.Equal(saved.Body, k.Body):
		a.wrong = cmp.Or(a.wrong, fmt.Errorf("%w: challenge %v got a verdict that was not proposed for it", rig.ErrWrong, k.ID))
	case k.answer.Load() != saved.Seq:
		a.wrong = cmp.Or(a.wrong, fmt.Errorf("%w: challenge %v got the numbers %d and %d", rig.ErrWrong, k.ID, k.answer.Load(), saved.Seq))
	case first:
		a.receipts[k.Tenant] = append(a.receipts[k.Tenant], receiptFor(saved))
	}
	return first
}

func (a *answers) merge(other *answers) {
	a.wrong = cmp.Or(a.wrong, other.wrong)
	for tenant, receipts := range other.receipts {
		a.receipts[tenant] = append(a.receipts[tenant], receipts...)
	}
}

type reader func(context.Context, ledger.Query) (ledger.Page, error)

// readBack returns how many of the answers it found in the ledger, which is all of them unless it fails.
func (a *answers) readBack(ctx context.Context, read reader) (found int, _ error) {
	const readers, stretchLength = 4, 50_000
	type stretch struct {
		tenant   string
		receipts []receipt
	}
	if a.wrong != nil {
		return 0, a.wrong
	}
	var stretches []stretch
	for tenant, receipts := range a.receipts {
		slices.SortFunc(receipts, func(a, b receipt) int { return cmp.Compare(a.seq, b.seq) })
		for some := range slices.Chunk(receipts, stretchLength) {
			stretches = append(stretches, stretch{tenant, some})
		}
		found += len(receipts)
	}
	if err := parallel.Try(readers, stretches, func(_ int, s *stretch) error { return findAll(ctx, read, s.tenant, s.receipts) }); err != nil {
		return 0, err
	}
	return found, nil
}

// findAll needs the receipts in order. Of two with one number, it finds at most one.
func findAll(ctx context.Context, read reader, tenant string, receipts []receipt) error {
	for after := receipts[0].seq - 1; ; {
		page, err := read(ctx, ledger.Query{Tenant: tenant, After: after})
		if err != nil {
			return fmt.Errorf("reading the verdicts of %s back: %w", tenant, err)
		}
		for i := range page.Saved {
			if len(receipts) > 0 && receiptFor(&page.Saved[i]) == receipts[0] {
				receipts = receipts[1:]
			}
		}
		if len(receipts) == 0 {
			return nil
		}
		if !page.More || page.Next >= receipts[0].seq {
			return fmt.Errorf("%w: the ledger lacks the verdict that it returned as number %d of %s", rig.ErrWrong, receipts[0].seq, tenant)
		}
		after = page.Next
	}
}
