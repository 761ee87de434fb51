package pack

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// PurgeStray takes removed data out of every version of an object that the caller's snapshot does not name. Another replica's
// may, or it may be the only copy of a lost history's verdicts, so all the rest of it stays. Only the sum need be known.
func (f Folder) PurgeStray(ctx context.Context, info Info, p Purge) error {
	f.Removals = nil // A lost history may have had other expiries.
	f.strays = true
	var purged bytes.Buffer
	var expired bool
	err := f.UseArchived(ctx, &info, func(r *Reader) error {
		purged.Reset()
		info.Spans = r.Spans()
		// A member is only emptied, since the replica that names it keeps it for as long as its group.
		expired = p.Expired(info.Spans...) && !r.hasHeads()
		if expired {
			return nil
		} else if r.Sliced() {
			return p.PurgeSlices(r)
		}
		if stale, err := p.Stale(r); !stale {
			return err
		}
		return p.rewrite(ctx, r, &purged)
	})
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = f.requireGone(ctx, &info)
	case err != nil:
	case expired:
		err = f.Discard(ctx, &info)
	default:
		if err = f.replace(ctx, &info, purged.Bytes(), p); err == nil {
			err = f.PurgeEarlier(ctx, &info, p)
		}
	}
	if Lost(err) || errors.Is(err, errLeft) { // No peer can repair it, and other packs need not wait for it.
		return fmt.Errorf("%w: the stray pack %s cannot be purged, so run `regioncheck replica stray-packs`: %s", ErrKept, info.Name(), err.Error())
	}
	return err
}

// RequireNoneIn fails if a stray has data of removals that cannot safely be applied to it. It looks only at a stray with a span that lost picks out.
func (f Folder) RequireNoneIn(ctx context.Context, info Info, p Purge, lost func(Span) bool) error {
	if len(p.Due) == 0 {
		return nil
	}
	f.Removals, f.strays = nil, true
	err := f.UseArchived(ctx, &info, func(r *Reader) error {
		for _, block := range r.blocks {
			if lost(block.Span) {
				return p.requirePurged(r)
			}
		}
		return nil
	})
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, errStale):
		return fmt.Errorf("%w: the stray pack %s may have erased or expired verdicts of a lost history, so run `regioncheck replica stray-packs`", ErrKept, info.Name())
	}
	return err
}

// replace puts purged content in place of an object, unless there is none.
func (f Folder) replace(ctx context.Context, info *Info, content []byte, p Purge) error {
	if len(content) == 0 {
		return nil
	}
	reader := bytes.NewReader(content)
	if err := f.useContent(ctx, reader, reader.Size(), info, check(ctx)); err != nil {
		return err
	}
	if err := f.put(ctx, info, reader, reader.Size()); err != nil {
		return fmt.Errorf("put %s in the archive: %w", info.Name(), err)
	}
	return f.UseArchived(ctx, info, p.requirePurged)
}

func (p Purge) requirePurged(r *Reader) error {
	stale, err := p.Stale(r)
	if stale {
		return errStale
	}
	return err
}

// Unnamed returns those of the listed packs that are not among the named.
func Unnamed(listed, named []Info) []Info {
	sums := make(map[[32]byte]bool, len(named))
	for i := range named {
		sums[named[i].Sum] = true
	}
	return slices.DeleteFunc(slices.Clone(listed), func(info Info) bool { return sums[info.Sum] })
}
