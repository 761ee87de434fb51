package store

import (
	"bytes"
	"context"
	"slices"
	"time"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/spare"
	"regioncheck/internal/protocol/wire"
)

const (
	// readTimeout bounds a request's use of one pack. It is less than a coordinator waits, so that the reader hears why.
	readTimeout = 8 * time.Second
	// A page ends after so many blocks. Opening a pack counts as packCost of them.
	pageBlocks = 64
	packCost   = 4
)

// Reads are a store's reads of verdicts for one caller.
type Reads struct {
	store *Store
	ctx   context.Context
}

// ReadsUntil returns reads that end with a context, and work in its turns: see package spare.
func (s *Store) ReadsUntil(ctx context.Context) Reads { return Reads{s, ctx} }

func (rs Reads) usePack(info *pack.Info, use func(*pack.Reader) error) error {
	return rs.waiting(func(ctx context.Context) error { return rs.store.packs.Use(ctx, info, use) })
}

// waiting runs a part of a read that may wait for the archive.
func (rs Reads) waiting(read func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(rs.ctx, readTimeout)
	defer cancel()
	defer context.AfterFunc(rs.store.opts.Context, cancel)()
	return read(ctx)
}

// inLog runs the part of a read that needs no pack.
func (rs Reads) inLog(read func() error) (err error) {
	if ended := spare.Do(rs.ctx, func() { err = read() }); ended != nil {
		return ended
	}
	return err
}

// MayBePacked reports whether a pack could have the challenge's verdict.
func (s *Store) MayBePacked(id wire.ChallengeID) bool {
	return slices.ContainsFunc(s.Snapshot().Packs, func(info pack.Info) bool { return info.MayHold(id) })
}

// Find returns the challenge's verdict. A pack that may have it and cannot be read is an error.
func (rs Reads) Find(id wire.ChallengeID) (entry.Saved, bool, error) {
	s := rs.store
	if saved, found, err := s.FindInLog(id); found || err != nil {
		return saved, found, err
	}
	var failure error
	packs := s.Snapshot().Packs
	for i := range packs {
		if !packs[i].MayHold(id) || s.removals.Expired(packs[i].Spans...) {
			continue
		}
		var v *pack.Verdict
		if err := rs.usePack(&packs[i], func(r *pack.Reader) (err error) {
			v, err = r.Find(id)
			return err
		}); err != nil {
			failure = err
		} else if v != nil {
			saved, kept := s.shown(*v)
			return saved, kept, nil
		}
	}
	return entry.Saved{}, false, failure
}

// inOrder visits the places of n things in the reader's direction.
func (r *reader) inOrder(n int) func(yield func(int) bool) {
	return func(yield func(int) bool) {
		for i := range n {
			if r.back {
				i = n - 1 - i
			}
			if r.page.More || !yield(i) {
				return
			}
		}
	}
}

// wants reports whether some of a span is still to be read, and within the query's times.
func (r *reader) wants(span pack.Span) bool {
	if q := &r.query; span.Tenant != q.Tenant || span.Last <= r.expired || q.FromMs != 0 && span.MostMs < q.FromMs || q.ToMs != 0 && span.LeastMs >= q.ToMs {
		return false
	} else if !r.back {
		return span.Last > r.page.Next
	}
	return span.First < r.page.Next
}

// pass notes that a span has been dealt with, unless the page ended in it.
func (r *reader) pass(span pack.Span) {
	if r.page.More {
		return
	}
	if r.page.Next = span.Last; r.back {
		r.page.Next = span.First
	}
}

// afford ends the page if it is full, or has cost too much.
func (r *reader) afford(cost int) bool {
	r.page.More = !r.hasRoom() || r.cost >= pageBlocks
	r.cost += cost
	return !r.page.More
}

// readPacks goes on through the snapshot's verdicts, and sets More if the page ends among them.
func (r *reader) readPacks(snap *Snapshot) error {
	if !r.back && r.page.Next >= snap.heads[r.query.Tenant].seq {
		return nil
	}
	f, err := r.newFinder(snap)
	if err != nil {
		return err
	}
	for i := range r.inOrder(len(snap.Packs)) {
		info := &snap.Packs[i]
		at := slices.IndexFunc(info.Spans, r.wants)
		if at < 0 || !r.afford(0) {
			continue
		}
		l, err := f.lead(i)
		if err == nil && (!l.indexed() || len(l.blocks) > 0) {
			r.cost += packCost
			err = r.usePack(info, func(p *pack.Reader) error { return r.readPack(p, f, l) })
		}
		if err != nil {
			return err
		}
		r.pass(info.Spans[at])
	}
	if !r.back && !r.page.More {
		r.page.Next = snap.heads[r.query.Tenant].seq
	}
	return nil
}

func (r *reader) readPack(p *pack.Reader, f *finder, l lead) (err error) {
	subject, blocks, narrowed := r.query.Subject, p.Blocks(), l.indexed()
	if subject != "" && !narrowed && !l.unproven {
		narrowed = true
		if l.blocks, err = p.WithSubject(r.query.Tenant, subject); err != nil {
			return err
		}
	}
	for block := range r.inOrder(len(blocks)) {
		if !r.wants(blocks[block].Span) || narrowed && !slices.Contains(l.blocks, block) || !r.afford(1) {
			continue
		}
		verdicts, err := p.Read(block)
		if err == nil {
			err = f.confirm(&l, block, verdicts)
		}
		if err != nil {
			return err
		}
		for i := range r.inOrder(len(verdicts)) {
			v := &verdicts[i]
			one := pack.Span{Tenant: v.Tenant, First: v.Seq, Last: v.Seq, LeastMs: v.TimeMs, MostMs: v.TimeMs}
			if r.wants(one) && (subject == "" || subject == v.Subject) && bytes.Contains(v.Body, []byte(r.query.Context)) {
				if r.page.More = !r.hasRoom(); !r.page.More {
					r.add(v.Saved, v.Subject)
				}
			}
		}
		r.pass(blocks[block].Span)
	}
	return nil
}
