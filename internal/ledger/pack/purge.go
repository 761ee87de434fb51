package pack

import (
	"bytes"
	"context"
	"io"
	"maps"
	"slices"

	"regioncheck/internal/ledger/entry"
)

// A pack's name covers only what a redacted verdict keeps. So a pack is purged by writing it again
// under the same name, and every snapshot and backup that names it stays good.

// A Purge is the removals up to some revision, of which packs may still hold the data of the latest.
type Purge struct {
	*Removals
	// Due are those latest.
	Due []entry.Removal
	// Consistent says that no slice can be older than the others of its pack, so tombstones need not be followed.
	Consistent bool
	// Replacing, if set, is given each slice before that replaces an earlier version, and can prevent it.
	Replacing func(name string, object []byte) error
}

// concerns reports whether a removal applies to any number of the span.
func concerns(r *entry.Removal, s Span) bool {
	return r.Tenant == s.Tenant && s.First <= max(r.UpTo, r.LostUpTo) && s.Last > r.After
}

// Concerns reports whether the pack is worth opening.
func (p Purge) Concerns(info *Info) bool {
	return slices.ContainsFunc(p.Due, func(r entry.Removal) bool {
		span, found := info.SpanOf(r.Tenant)
		return found && concerns(&r, span)
	})
}

// LastRevIn returns the revision of the last removal that is due and concerns a pack's own verdicts, or 0.
func (p Purge) LastRevIn(r *Reader) (rev uint64) {
	spans := map[string]Span{}
	for _, s := range r.Spans() {
		spans[s.Tenant] = s
	}
	for i := range p.Due {
		if due := &p.Due[i]; concerns(due, spans[due.Tenant]) {
			rev = max(rev, due.Rev)
		}
	}
	return rev
}

// drops reports whether a block is to go. A tenant's blocks go together, as proofs need the hashes of all of them.
func (p Purge) drops(r *Reader, block int) bool {
	for block+1 < len(r.blocks) && r.blocks[block+1].Tenant == r.blocks[block].Tenant {
		block++
	}
	return p.Expired(r.blocks[block].Span)
}

// Stale reports whether the pack holds data that is due to go.
func (p Purge) Stale(r *Reader) (bool, error) {
	suspects, _, err := p.suspects(r)
	for _, block := range suspects {
		if r.dropped(block) {
			continue
		} else if p.drops(r, block) {
			return true, nil
		}
		verdicts, err := r.Read(block)
		if err != nil && !r.notUploaded(err) || p.redactAll(&r.blocks[block], verdicts) {
			return err == nil, err
		}
	}
	return false, err
}

// suspects returns the blocks that may have a verdict that is due to go, and the pages of subjects that may list one. It reads each page at most once.
func (p Purge) suspects(r *Reader) (blocks, pages []int, _ error) {
	found, hashes, listing, count := map[int]bool{}, map[uint64]bool{}, map[int]bool{}, len(r.idPages)
	var expiries bool
	for i := range p.Due {
		due := &p.Due[i]
		if !due.Expiry() {
			hash := shorten(due.Subject)
			hashes[hash], listing[pageOf(hash, count)] = true, true
			continue
		}
		for block := range r.blocks {
			if concerns(due, r.blocks[block].Span) {
				found[block], expiries = true, true
			}
		}
	}
	for n := range count {
		if expiries || listing[n] {
			pages = append(pages, n)
		}
	}
	for n := range listing {
		listed, err := r.blocksIn(count+n, func(hash uint64) bool { return hashes[hash] || !p.Consistent && hash == tombstoneOf(n, count) })
		if r.notUploaded(err) {
			for block := range r.blocks {
				found[block] = true
			}
		} else if err != nil {
			return nil, nil, err
		}
		for _, block := range listed {
			found[block] = true
		}
	}
	return slices.Sorted(maps.Keys(found)), pages, nil
}

// rewrite writes the pack again, without the data that is removed.
func (p Purge) rewrite(ctx context.Context, r *Reader, to io.Writer) error {
	w := NewWriter(ctx, to)
	w.dir = r.directory
	w.dir.parts = nil
	for block := range r.blocks {
		if r.dropped(block) || p.drops(r, block) {
			w.writePart(nil)
			continue
		}
		if err := context.Cause(ctx); err != nil {
			return err
		}
		var verdicts []Verdict
		encoded, err := r.part(block)
		if err == nil {
			verdicts, err = r.decode(block, encoded, false)
		}
		if r.fatal(err) {
			return err
		} else if err != nil {
			encoded = nil
		}
		if p.redactAll(&r.blocks[block], verdicts) {
			encoded = encodeBlock(verdicts, false)
		}
		w.indexes.add(block, verdicts)
		w.writePart(encoded)
	}
	pages := len(r.idPages)
	for n := range pages {
		page, err := r.page(n)
		if r.fatal(err) {
			return err
		}
		w.writePart(page)
	}
	for _, page := range w.indexes.subjects.pages(pages) {
		w.writePart(page)
	}
	for _, t := range r.trees {
		section, err := r.Tree(t.tenant)
		if r.fatal(err) {
			return err
		}
		w.writePart(section)
	}
	_, err := w.end()
	return err
}

// Purged returns what Save needs to replace a pack that is stale, wherever that is. It returns nil for any other.
func (f Folder) Purged(ctx context.Context, info *Info, p Purge) (write func(io.Writer) (Info, error), err error) {
	if !p.Concerns(info) {
		return nil, nil //nolint:nilnil // nothing is due
	}
	err = f.Use(ctx, info, func(r *Reader) error {
		write = nil // This is a second try if another replica has replaced the pack.
		if stale, err := p.Stale(r); !stale {
			return err
		}
		purged := bytes.NewBuffer(make([]byte, 0, info.Bytes))
		write = func(to io.Writer) (Info, error) {
			for chunk := range slices.Chunk(purged.Bytes(), syncBytes) {
				if _, err := to.Write(chunk); err != nil {
					return Info{}, err
				}
			}
			return *info, nil
		}
		return p.rewrite(ctx, r, purged)
	})
	if err != nil {
		return nil, err
	}
	return write, nil
}

// A BlockContext is a context that some verdict of a block has.
type BlockContext struct {
	Block           int
	Tenant, Context string
}

// ErasedContexts returns those that a block will no longer have once the erasures that are due have been purged.
func (p Purge) ErasedContexts(r *Reader) (erased []BlockContext, _ error) {
	p.Due = slices.DeleteFunc(slices.Clone(p.Due), func(r entry.Removal) bool { return r.Expiry() })
	suspects, _, err := p.suspects(r)
	for _, block := range slices.DeleteFunc(suspects, r.dropped) {
		verdicts, err := r.Read(block)
		if err != nil {
			return nil, err
		}
		stays := map[string]bool{}
		for _, v := range verdicts {
			context := v.Context()
			stays[context] = stays[context] || context == "" || !p.Cover(v)
		}
		for context := range stays {
			if !stays[context] {
				erased = append(erased, BlockContext{block, r.blocks[block].Tenant, context})
			}
		}
	}
	return erased, err
}
