package pack

import (
	"bytes"
	"context"
	"slices"
)

// A sliced pack is purged one slice at a time: first the blocks, and then the pages of subjects that lead to them. So a purge that is cut
// short is found again. A page keeps a tombstone for each entry that it loses, which is the block under the page's least hash.
// A copy of a bucket can have a page from after a purge and a block from before it, and the tombstone still leads there.

func tombstoneOf(page, pages int) uint64 {
	return (uint64(page)<<hashBits + uint64(pages) - 1) / uint64(pages)
}

// PurgeSlices takes the data that is due to go out of the current version of a sliced pack.
func (p Purge) PurgeSlices(r *Reader) error {
	suspects, pages, err := p.suspects(r)
	if err != nil {
		return err
	}
	// left has the entries that each of those blocks still needs.
	left := map[int]index{}
	for _, block := range suspects {
		if err := p.changePart(r, block, func(encoded []byte) ([]byte, error) {
			if p.drops(r, block) {
				left[block] = nil
				return nil, nil
			} else if len(encoded) == 0 {
				return nil, nil
			}
			verdicts, err := r.decode(block, encoded, false)
			if p.redactAll(&r.blocks[block], verdicts) {
				encoded = encodeBlock(verdicts, false)
				_, err = r.decode(block, encoded, false) // It is about to replace the only copy.
			}
			left[block] = subjectsOf(block, verdicts)
			return encoded, err
		}); err != nil {
			return err
		}
	}
	for _, n := range pages {
		if err := p.changePart(r, len(r.blocks)+len(r.idPages)+n, func(page []byte) ([]byte, error) { return r.purgePage(n, page, left) }); err != nil {
			return err
		}
	}
	return nil
}

func subjectsOf(block int, verdicts []Verdict) index {
	var own indexes
	own.add(block, verdicts)
	slices.Sort(own.subjects)
	return own.subjects
}

func (r *Reader) purgePage(n int, page []byte, left map[int]index) ([]byte, error) {
	entries, err := decodePage(page, len(r.blocks))
	for i, e := range entries {
		if needed, seen := left[int(uint32(e))]; seen && !needed.has(e) {
			entries[i] = tombstoneOf(n, len(r.idPages))<<32 | uint64(uint32(e))
		}
	}
	return entries.pages(len(r.idPages))[n], err
}

// changePart replaces a part by what change makes of it. If another replica changes the slice meanwhile, it begins again.
func (p Purge) changePart(r *Reader, part int, change func([]byte) ([]byte, error)) error {
	for {
		s, err := r.sliced.with(r.ctx, part)
		if r.notUploaded(err) {
			return nil
		} else if err != nil {
			return err
		}
		parts, i := slices.Clone(s.parts), part-s.first
		if parts[i], err = change(s.parts[i]); err != nil || bytes.Equal(parts[i], s.parts[i]) {
			return err
		}
		next := s.encode(parts)
		if p.Replacing != nil {
			if err := p.Replacing(s.name, next); err != nil {
				return err
			}
		}
		r.sliced.hold(s.name, nil)
		if swapped, err := SwapObject(r.ctx, r.sliced.archive, s.name, s.object, next); swapped || err != nil {
			return err
		}
	}
}

// checkSlicedSubjects requires each of the entries, or its tombstone. A page may have more while a purge is under way.
func (r *Reader) checkSlicedSubjects(needed index) error {
	pages := make([]index, len(r.idPages))
	for n := range pages {
		page, err := r.page(len(pages) + n)
		if err == nil {
			pages[n], err = decodePage(page, len(r.blocks))
		}
		if err != nil {
			return err
		}
	}
	for _, e := range needed {
		n, block := pageOf(e>>32, len(pages)), uint64(uint32(e))
		if !pages[n].has(e) && !pages[n].has(tombstoneOf(n, len(pages))<<32|block) && e>>32 != subjectHash(r.blocks[block].Tenant, "") {
			return ErrAltered
		}
	}
	return nil
}

// purgeEarlierSlices deletes each earlier version of a slice that differs from the current one, once it has checked that.
func (f Folder) purgeEarlierSlices(ctx context.Context, info *Info) error {
	replaced, err := f.replacedSlices(ctx, info)
	if err != nil || len(replaced) == 0 {
		return err
	}
	return f.UseArchived(ctx, info, func(r *Reader) error {
		if !r.Sliced() { // Its slicing was cut short.
			r.sliced = newSliced(f.Archive, info, &r.directory)
		}
		for _, end := range r.sliced.ends {
			if slices.Contains(replaced, r.sliced.empty(end-1).name) {
				if err := r.purgeEarlierSlice(end - 1); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// replacedSlices names those that have an earlier version. A stray's purge passes over missing slices, so there a deleted one counts too.
func (f Folder) replacedSlices(ctx context.Context, info *Info) (replaced []string, _ error) {
	names, err := f.Archive.ListVersions(ctx, slicePrefix(info))
	current := names
	if f.strays && err == nil && len(names) > 0 {
		current, err = f.Archive.List(ctx, slicePrefix(info))
	}
	slices.Sort(names)
	for i, name := range names {
		if i > 0 && name == names[i-1] || !slices.Contains(current, name) {
			replaced = append(replaced, name)
		}
	}
	return replaced, err
}

func (r *Reader) purgeEarlierSlice(part int) error {
	s, err := r.sliced.with(r.ctx, part)
	for i := 0; err == nil && i < len(s.parts); i++ {
		switch n, trees := s.first+i, r.partCount()-len(r.trees); {
		case n >= trees:
			_, err = r.Tree(r.trees[n-trees].tenant)
		case n >= len(r.blocks):
			_, err = r.page(n - len(r.blocks))
		case !r.gone(n):
			_, err = r.Read(n)
		}
	}
	if err != nil {
		return err
	}
	return deleteEarlier(r.ctx, r.sliced.archive, s.name, func(v Version) (bool, error) {
		content, size, err := v.Open(r.ctx)
		if err != nil || size != int64(len(s.object)) {
			return true, ignoreLost(err)
		}
		object, err := ReadStart(content, size)
		return !bytes.Equal(object, s.object), err
	})
}

func ignoreLost(err error) error {
	if Lost(err) {
		return nil
	}
	return err
}
