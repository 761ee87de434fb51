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
	// pageTime ends a page that has got anywhere. On a slow archive it would otherwise outlast its request, at every try.
	pageTime = 2 * time.Second
)

// Reads are a store's reads of verdicts for one caller.
type Reads struct {
	store *Store
	ctx   context.Context
	began time.Time // zero for reads that serve no request
}

// ReadsUntil returns reads that end with a context, and work in its turns: see package spare.
func (s *Store) ReadsUntil(ctx context.Context) Reads { return Reads{s, ctx, time.Now()} }

func (rs Reads) overdue() bool { return !rs.began.IsZero() && time.Since(rs.began) > pageTime }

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
	if span.Tenant != r.query.Tenant || span.Last <= r.expired || !r.wantsTimes(span.LeastMs, span.MostMs) {
		return false
	} else if !r.back {
		return span.Last > r.page.Next
	}
	return span.First < r.page.Next
}

func (r *reader) wantsTimes(leastMs, mostMs int64) bool {
	return (r.query.FromMs == 0 || mostMs >= r.query.FromMs) && (r.query.ToMs == 0 || leastMs < r.query.ToMs)
}

// nextIn returns the first number of a span that is still to be read, in the reader's direction, if there is one.
func (r *reader) nextIn(span pack.Span) (uint64, bool) {
	seq := max(r.page.Next+1, span.First)
	if r.back {
		seq = min(r.page.Next-1, span.Last)
	}
	return seq, r.wants(span) && seq > r.expired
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
	r.page.More = !r.hasRoom() || r.cost >= pageBlocks || r.page.Next != r.enteredPacksAt && r.overdue()
	r.cost += cost
	return !r.page.More
}

// readPacks goes on through the snapshot's verdicts, and sets More if the page ends among them.
func (r *reader) readPacks(snap *Snapshot) error {
	if !r.back && r.page.Next >= snap.heads[r.query.Tenant].seq {
		return nil
	}
	r.enteredPacksAt = r.page.Next
	f, err := r.newFinder(snap)
	if err != nil {
		return err
	}
	var start, end int
	for i := range r.inOrder(len(snap.Packs)) {
		if start <= i && i < end {
			continue
		}
		start, end = pack.GroupAt(snap.Packs, i)
		if span, _ := snap.Packs[i].SpanOf(r.query.Tenant); r.wants(span) && r.afford(0) {
			if err := f.readGroup(start, snap.Packs[start:end], span); err != nil {
				return err
			}
			r.pass(span)
		}
	}
	if !r.back && !r.page.More {
		r.page.Next = snap.heads[r.query.Tenant].seq
	}
	return nil
}

// readGroup goes through a span in a group that starts at a place in the snapshot. The page ends in it only after a
// member has moved the reader on, since the next page could not tell which members were skipped.
func (f *finder) readGroup(start int, group []pack.Info, span pack.Span) error {
	from := -1 // the member that has the next number, once that has been looked for
	skipped := func(i int) bool { return from >= 0 && i != from && i < from != f.back }
	began := f.page.Next
	resumed := span.First <= began && began <= span.Last
	for i := range f.inOrder(len(group)) {
		info := &group[i]
		if skipped(i) || info.Member != nil && !f.wantsTimes(info.Member.LeastMs, info.Member.MostMs) {
			continue
		}
		seq, more := f.nextIn(span)
		if !more || f.page.Next != began && !f.afford(0) {
			return nil
		}
		l, err := f.lead(start + i)
		if err != nil {
			return err
		} else if l.indexed() && len(l.blocks) == 0 {
			continue
		}
		if !l.indexed() || resumed && from < 0 { // Otherwise the search index has found the member.
			if from, err = f.locate(group, span, seq); err != nil {
				return err
			} else if skipped(i) {
				continue
			}
		}
		if err := f.readMember(info, span, l); err != nil {
			return err
		}
	}
	return nil
}

func (f *finder) readMember(info *pack.Info, span pack.Span, l lead) error {
	own, err := f.extent(info, span)
	span.First, span.Last = own.First, own.Last
	if err == nil {
		err = f.readSwept(info)
	}
	if err != nil || f.page.More || !f.wants(span) {
		return err
	}
	f.cost += packCost
	if err := f.usePack(info, func(p *pack.Reader) error {
		defer f.beginSweep(info, p.Blocks())
		return f.readPack(p, f, l)
	}); err != nil {
		return err
	}
	f.pass(span)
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
		r.takeBlock(blocks[block].Span, verdicts)
	}
	return nil
}

func (r *reader) takeBlock(span pack.Span, verdicts []pack.Verdict) {
	for i := range r.inOrder(len(verdicts)) {
		v := &verdicts[i]
		one := pack.Span{Tenant: v.Tenant, First: v.Seq, Last: v.Seq, LeastMs: v.TimeMs, MostMs: v.TimeMs}
		if r.wants(one) && (r.query.Subject == "" || r.query.Subject == v.Subject) && bytes.Contains(v.Body, []byte(r.query.Context)) {
			if r.page.More = !r.hasRoom(); !r.page.More {
				r.add(v.Saved, v.Subject)
			}
		}
	}
	r.pass(span)
}
