package pack

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/parallel"
)

// An archive keeps a large pack as slices, each an object with a few of its parts, so that a purge writes only those that it changes.
// The object under the pack's own name is then a head, which has the directory's content and never changes.
// Where the slices end follows from that content alone, so copies that are purged to different points agree on it.
const (
	magicHead = "rcpack\x00\x03"
	// SliceSuffix ends a slice's name. An archive replaces one on the same condition as a pack.
	SliceSuffix  = ".slice"
	sliceVersion = 1

	// leastSliced is how many verdicts a pack has to be worth slicing.
	leastSliced = 2 * blockVerdicts
	// A slice ends once it has so many verdicts, pages or trees.
	sliceVerdicts     = blockVerdicts / 2
	sliceIDPages      = 8
	sliceSubjectPages = 4
	sliceTrees        = 64
	// heldBytes bounds the slices that a reader keeps.
	heldBytes = 8 << 20
)

func slicePrefix(info *Info) string { return fmt.Sprintf("slice-%x-", info.Sum) }

// sliceEnds returns, for each slice, the part that follows it.
func (d *directory) sliceEnds() (ends []int) {
	var part, verdicts int
	for _, block := range d.blocks {
		part++
		if verdicts += block.count; verdicts >= sliceVerdicts || part == len(d.blocks) {
			ends, verdicts = append(ends, part), 0
		}
	}
	for _, kind := range []struct{ parts, each int }{{len(d.idPages), sliceIDPages}, {len(d.idPages), sliceSubjectPages}, {len(d.trees), sliceTrees}} {
		for end := part + kind.parts; part < end; ends = append(ends, part) {
			part = min(part+kind.each, end)
		}
	}
	return ends
}

// A slice is stored as its version, a list of parts, and a hash of those and its name.
type slice struct {
	name string
	// first is the number of its first part in the pack.
	first  int
	parts  [][]byte
	object []byte
}

func (s *slice) encode(parts [][]byte) []byte {
	return sealSlice(s.name, codec.AppendList([]byte{sliceVersion}, parts, codec.AppendBytes))
}

func sealSlice(name string, b []byte) []byte {
	hash := sha256.New()
	hash.Write(b)
	hash.Write([]byte(name))
	return hash.Sum(b)
}

// sliced is where a Reader of a head gets its parts.
type sliced struct {
	archive Archive
	prefix  string
	ends    []int
	// unfinished allows for slices that an upload has not reached.
	unfinished bool

	mu    sync.Mutex
	held  map[string]*slice
	bytes int
}

func newSliced(a Archive, info *Info, d *directory) *sliced {
	return &sliced{archive: a, prefix: slicePrefix(info), ends: d.sliceEnds(), held: map[string]*slice{}}
}

// empty returns the slice that has a part, with no content.
func (s *sliced) empty(part int) *slice {
	n, first := sort.SearchInts(s.ends, part+1), 0
	if n > 0 {
		first = s.ends[n-1]
	}
	return &slice{name: fmt.Sprint(s.prefix, first, SliceSuffix), first: first, parts: make([][]byte, s.ends[n]-first)}
}

// with returns the slice that has a part. The caller must not change it.
func (s *sliced) with(ctx context.Context, part int) (_ *slice, err error) {
	found := s.empty(part)
	s.mu.Lock()
	held := s.held[found.name]
	s.mu.Unlock()
	if held != nil {
		return held, nil
	}
	if found.object, err = ReadObject(ctx, s.archive, found.name); err != nil {
		return nil, err
	}
	r := codec.NewReader(found.object)
	r.Take(1)
	r.Uvarint()
	for i := range found.parts {
		found.parts[i] = r.Bytes()
	}
	if !bytes.Equal(found.encode(found.parts), found.object) {
		return nil, fmt.Errorf("%s: %w", found.name, ErrAltered)
	}
	s.hold(found.name, found)
	return found, nil
}

// hold keeps a slice for later reads, or with nil forgets it.
func (s *sliced) hold(name string, found *slice) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bytes > heldBytes {
		clear(s.held)
		s.bytes = 0
	}
	if s.held[name] = found; found != nil {
		s.bytes += len(found.object)
	}
}

// notUploaded reports whether an error is only that of a slice which need not be there.
func (r *Reader) notUploaded(err error) bool {
	return r.sliced != nil && r.sliced.unfinished && errors.Is(err, fs.ErrNotExist)
}

// Sliced reports whether the pack is.
func (r *Reader) Sliced() bool { return r.sliced != nil }

// large reports whether a pack is sliced, if any is. A jump in the numbers counts as verdicts.
func (f Folder) large(info *Info) bool {
	return info.numbers() >= cmp.Or(f.LeastSliced, leastSliced)
}

// eachSlice visits the slices that a whole pack makes, and all of its blocks before any of its pages.
func (r *Reader) eachSlice(to *sliced, visit func(name string, object []byte) error) error {
	blocks := sort.SearchInts(to.ends, len(r.blocks)+1)
	for _, ends := range [][]int{to.ends[:blocks], to.ends[blocks:]} {
		if err := parallel.Try(requestsAtOnce, ends, func(_ int, end *int) (err error) {
			s := to.empty(*end - 1)
			for i := range s.parts {
				if s.parts[i], err = r.part(s.first + i); err != nil {
					return err
				}
			}
			return visit(s.name, s.encode(s.parts))
		}); err != nil {
			return err
		}
	}
	return nil
}

var errDiffers = errors.New("the archive has something else")

func requireObject(ctx context.Context, a Archive, name string, wanted []byte) error {
	object, err := ReadObject(ctx, a, name)
	if Lost(err) || err == nil && !bytes.Equal(object, wanted) {
		return errDiffers
	}
	return err
}

// putSlices uploads a whole pack as slices. A new head goes first, so that a listing of packs leads to every slice.
// One that replaces an object goes only once the slices have been read back, since that object may be the only other copy.
func (f Folder) putSlices(ctx context.Context, info *Info, whole *Reader) error {
	head := appendTrailer(codec.AppendBytes(nil, whole.content()), magicHead)
	var repeated atomic.Bool
	put := func(name string, object []byte, condition func(context.Context) error) error {
		err := PutIf(ctx, f.Archive, name, bytes.NewReader(object), int64(len(object)), condition)
		if errors.Is(err, ErrRepeated) {
			repeated.Store(true)
			return nil
		}
		return err
	}
	always := func(context.Context) error { return nil }
	if err := put(info.Name(), head, func(ctx context.Context) error {
		if _, _, err := f.Archive.Open(ctx, info.Name()); !errors.Is(err, fs.ErrNotExist) {
			return cmp.Or(err, errDiffers)
		}
		return nil
	}); err != nil && !errors.Is(err, errDiffers) {
		return err
	}
	ensure := func(name string, object []byte) error {
		if err := requireObject(ctx, f.Archive, name, object); !errors.Is(err, errDiffers) {
			return err
		}
		if err := put(name, object, always); err != nil {
			return err
		}
		return requireObject(ctx, f.Archive, name, object)
	}
	err := whole.eachSlice(newSliced(f.Archive, info, &whole.directory), ensure)
	if err == nil {
		err = ensure(info.Name(), head)
	}
	if err == nil && repeated.Load() {
		return ErrRepeated
	}
	return err
}

// ReplaceOldSlices slices a whole object that has been put in place of a head. No purge would reach that head's slices otherwise.
func (f Folder) ReplaceOldSlices(ctx context.Context, info *Info, whole *Reader) error {
	if stray := len(info.Spans) == 0; !f.Slicing || !stray && !f.large(info) {
		return nil
	}
	if names, err := f.Archive.ListVersions(ctx, slicePrefix(info)); err != nil || len(names) == 0 {
		return err
	}
	if err := whole.Check(ctx); err != nil {
		return err
	}
	return f.putSlices(ctx, info, whole)
}

// Uploaded returns nil once the archive has a pack's last part.
func (f Folder) Uploaded(ctx context.Context, info *Info) error {
	return f.UseArchived(ctx, info, func(r *Reader) (err error) {
		if r.Sliced() {
			_, err = r.part(r.partCount() - 1)
		}
		return err
	})
}

// Unfinished reports whether the archive has a pack's head and not all of its slices, as after an upload that was cut short.
func (f Folder) Unfinished(ctx context.Context, info *Info) (unfinished bool, _ error) {
	err := f.UseArchived(ctx, info, func(r *Reader) error {
		if !r.Sliced() {
			return nil
		}
		listed, err := f.Archive.List(ctx, slicePrefix(info))
		for _, end := range r.sliced.ends {
			if name := r.sliced.empty(end - 1).name; err == nil && !slices.Contains(listed, name) {
				_, _, err = f.Archive.Open(ctx, name)
			}
		}
		if unfinished = errors.Is(err, fs.ErrNotExist); unfinished {
			return nil
		}
		return err
	})
	return unfinished, err
}
