package store

import (
	"context"
	"errors"
	"slices"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/search"
)

// segmentsAtOnce is the most that a search looks up in one round. It starts with fewer, since a page may fill in the first.
const segmentsAtOnce = 32

// A finder tells the reader of one page which blocks of a pack have its subject or context.
type finder struct {
	*reader
	snap     *Snapshot
	settings searchSettings
	key      search.Key
	view     *search.View
	// fresh is set once the view has been listed for this page.
	fresh bool
	// found has the blocks in each pack of the segments that have been looked up. A damaged segment has nil.
	found map[*search.Segment]map[uint32][]int
}

// A lead is what is known of a pack before it is opened.
type lead struct {
	// cover is set if blocks are all that have the key.
	cover  search.Cover
	blocks []int
	// unproven means that the pack's pages of subjects must not be used, since a writer of the bucket can falsify them.
	unproven bool
}

func (l *lead) indexed() bool { return l.cover.Segment != nil }

func (r *reader) newFinder(snap *Snapshot) (f *finder, err error) {
	f = &finder{reader: r, snap: snap, view: r.store.Search.view.Load(), found: map[*search.Segment]map[uint32][]int{}}
	if r.store.opts.Archive == nil || r.query.Subject+r.query.Context == "" {
		return f, nil
	}
	f.settings, err = r.store.Search.settings()
	if r.query.Subject != "" {
		f.key = f.settings.Secret.Subject(entry.SubjectHash(r.query.Tenant, r.query.Subject))
	} else {
		f.key = f.settings.Secret.Context(r.query.Tenant, r.query.Context)
	}
	return f, err
}

// lead is for the pack at a place in the snapshot.
func (f *finder) lead(at int) (lead, error) {
	if archived := at < f.snap.Archived; !archived || f.settings.Secret == (search.Secret{}) {
		return lead{unproven: archived}, nil
	}
	for info := &f.snap.Packs[at]; ; {
		cover, covered := f.view.Cover(info.Sum)
		blocks, asked := f.found[cover.Segment]
		var err error
		switch {
		case blocks != nil:
			return lead{cover: cover, blocks: blocks[cover.Pack]}, nil
		case covered && !asked:
			err = f.waiting(func(ctx context.Context) error { return f.lookUp(ctx, f.segmentsFrom(at)) })
		case !f.fresh:
			f.fresh = true
			err = f.waiting(func(ctx context.Context) (err error) {
				f.view, err = f.store.Search.look(ctx)
				return err
			})
		default:
			return lead{unproven: true}, nil
		}
		if err != nil {
			return lead{}, &pack.Error{Info: info, Archived: true, Err: err}
		}
	}
}

// segmentsFrom returns the next ones that the reader will need.
func (f *finder) segmentsFrom(at int) (segments []*search.Segment) {
	step, most := 1, min(4+4*len(f.found), segmentsAtOnce)
	if f.back {
		step = -1
	}
	for ; at >= 0 && at < f.snap.Archived && len(segments) < most; at += step {
		info := &f.snap.Packs[at]
		span, _ := info.SpanOf(f.query.Tenant)
		cover, covered := f.view.Cover(info.Sum)
		if _, asked := f.found[cover.Segment]; covered && !asked && !slices.Contains(segments, cover.Segment) && f.wants(span) {
			segments = append(segments, cover.Segment)
		}
	}
	return segments
}

func (f *finder) lookUp(ctx context.Context, segments []*search.Segment) (err error) {
	f.cost++
	entries, failures := make([][]search.Entry, len(segments)), make([]error, len(segments))
	parallel.AtMost(segmentsAtOnce, segments, func(i int, s **search.Segment) {
		entries[i], failures[i] = (*s).Find(ctx, f.store.opts.Archive, f.key)
	})
	for i, segment := range segments {
		f.found[segment] = nil
		if err = failures[i]; pack.Lost(err) {
			f.view, err = f.store.Search.noteLostShard(ctx, segment, err)
		} else if err == nil {
			f.found[segment] = blocksByPack(entries[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func blocksByPack(entries []search.Entry) map[uint32][]int {
	blocks := map[uint32][]int{}
	for _, e := range entries {
		blocks[e.Pack] = append(blocks[e.Pack], int(e.Block))
	}
	return blocks
}

// confirm fails a search if a block has a redaction, or lacks the verdict that the index says it has, and no removal explains that.
// A writer of the bucket can make a verdict look redacted, which the pack's name does not show.
func (f *finder) confirm(l *lead, block int, verdicts []pack.Verdict) error {
	q := &f.query
	if q.Subject+q.Context == "" {
		return nil
	}
	if err := f.store.removals.Explain(verdicts); err != nil && !f.store.opts.Outdated {
		return err
	}
	if !l.indexed() || slices.ContainsFunc(verdicts, func(v pack.Verdict) bool {
		if q.Subject == "" {
			return v.Context() == q.Context || f.store.removals.Expired(pack.Span{Tenant: v.Tenant, Last: v.Seq})
		}
		return v.Subject == q.Subject || f.store.removals.Cover(pack.Verdict{Saved: v.Saved, Subject: q.Subject})
	}) {
		return nil
	}
	// A purge takes a context out of the index before it redacts the verdict, and may have done both since the lookup.
	return f.waiting(func(ctx context.Context) error {
		entries, err := l.cover.Find(ctx, f.store.opts.Archive, f.key)
		if err == nil && slices.Contains(blocksByPack(entries)[l.cover.Pack], block) {
			return f.blameMissingContext(ctx, l.cover.Segment)
		}
		return l.cover.Blame(err)
	})
}

var errStaleEntry = errors.New("it lists a context that has left its pack")

// blameMissingContext is for a block that lacks what a segment still lists. If the archive has been copied since the index was begun,
// the segment may be from before a purge and the pack from after it. No later purge can find such a context, so the segment is
// made again. A writer of the bucket gains nothing by that, since deleting a shard has the same effect.
func (f *finder) blameMissingContext(ctx context.Context, segment *search.Segment) error {
	if f.query.Subject != "" || f.settings.BegunIn == f.store.Search.whereabouts() {
		return pack.ErrAltered
	}
	_, err := f.store.Search.noteLostShard(ctx, segment, errStaleEntry)
	return err
}
