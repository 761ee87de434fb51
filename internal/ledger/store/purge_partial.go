package store

import (
	"math"
	"slices"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
)

// A pack that is lost or locked keeps a pass from being recorded, perhaps for years. This file tells which tenants' data has gone all the same.

// Partly returns what the last pass achieved that only some packs held up.
func (p *Purger) Partly() entry.PartialPurge {
	if partial := p.partial.Load(); partial != nil {
		return *partial
	}
	return entry.PartialPurge{}
}

// Pending counts the removals whose data may still be stored.
func (p *Purger) Pending() int { return p.Unpurged(p.Purged(), p.Partly()) }

// Unpurged counts the removals after a revision that a partial purge has not finished.
func (p *Purger) Unpurged(after uint64, partial entry.PartialPurge) (count int) {
	for _, r := range p.applied.Between(after, math.MaxUint64) {
		if !partial.Finished(r.Tenant, r.Rev) {
			count++
		}
	}
	return count
}

// notePartial is for a pass that has done all its work but that on the packs in unpurged.
func (p *pass) notePartial() {
	var left []*pack.Info
	named := map[[32]byte]bool{}
	for i := range p.snap.Packs {
		info := &p.snap.Packs[i]
		// A discarded pack's file stays until the pass is recorded.
		if _, failed := p.unpurged.Load(info.Sum); failed || p.discarded[info.Sum] && p.packs.Has(info) {
			left = append(left, info)
			named[info.Sum] = true
		}
	}
	for sum := range p.unpurged.Range {
		if !named[sum.([32]byte)] {
			return // A stray pack may be of any tenant.
		}
	}
	if p.snapshots.adopted.Load() == p.adopted {
		p.partial.Store(new(p.partialBeside(left, 0, p.rev)))
	}
}

// partialBeside names the tenants whose removals, after one revision and up to another, may have data in the packs that are left.
func (p *Purger) partialBeside(left []*pack.Info, after, upTo uint64) entry.PartialPurge {
	partial := entry.PartialPurge{Rev: upTo}
	for _, r := range p.applied.Between(after, upTo) {
		if !slices.Contains(partial.Except, r.Tenant) && slices.ContainsFunc(left, pack.Purge{Due: []entry.Removal{r}}.Concerns) {
			partial.Except = append(partial.Except, r.Tenant)
		}
	}
	return partial
}
