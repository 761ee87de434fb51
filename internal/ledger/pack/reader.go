package pack

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"regioncheck/internal/ledger/spare"
	"regioncheck/internal/protocol/wire"
)

// A Reader reads one pack. It keeps nothing but the directory, and a few slices.
type Reader struct {
	from io.ReaderAt
	// ctx ends its reads, and says whose turns they take.
	ctx context.Context
	directory
	// removals, if set, say which blocks may have been dropped. Without them any may.
	removals *Removals
	// salvaging lets a rewrite go on past damage.
	salvaging bool
	// sliced is nil if the pack is whole.
	sliced *sliced
}

// Open reads the directory of a pack of the given size, which must be the one that info names.
func Open(from io.ReaderAt, size int64, info *Info) (*Reader, error) {
	return openUntil(context.Background(), from, size, info, nil)
}

// openUntil opens a head too, if it is given the archive that has the slices.
func openUntil(ctx context.Context, from io.ReaderAt, size int64, info *Info, a Archive) (*Reader, error) {
	r, end := &Reader{from: from, ctx: ctx}, size-int64(trailerBytes)
	trailer, err := r.readAt(end, uint64(trailerBytes))
	if err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(trailer)
	head := a != nil && string(trailer[8:]) == magicHead
	if !head && string(trailer[8:]) != magic && string(trailer[8:]) != magicV1 {
		return nil, ErrAltered
	}
	dir, err := r.readPart(part{uint64(end - int64(length)), uint64(length), binary.BigEndian.Uint32(trailer[4:])})
	if err == nil {
		r.directory, err = decodeDirectory(dir, info.Sum, head)
	}
	if err == nil && head {
		r.sliced = newSliced(a, info, &r.directory)
	}
	return r, err
}

func (r *Reader) readAt(offset int64, size uint64) ([]byte, error) {
	if offset < 0 || size > maxPart {
		return nil, ErrAltered
	} else if err := r.ctx.Err(); err != nil {
		return nil, err
	}
	b := make([]byte, size)
	if size == 0 {
		return b, nil
	}
	switch n, err := r.from.ReadAt(b, offset); {
	case n == len(b):
		return b, nil
	case errors.Is(err, io.EOF):
		return nil, ErrAltered
	default:
		return nil, err
	}
}

func (r *Reader) readPart(p part) ([]byte, error) {
	b, err := r.readAt(int64(p.offset), p.size)
	if err == nil && crc32.Checksum(b, castagnoli) != p.sum {
		return nil, ErrAltered
	}
	return b, err
}

func (r *Reader) part(n int) ([]byte, error) {
	if r.sliced == nil {
		return r.readPart(r.parts[n])
	}
	s, err := r.sliced.with(r.ctx, n)
	if err != nil {
		return nil, err
	}
	return s.parts[n-s.first], nil
}

// Blocks lists the pack's blocks. Each tenant's are together, and in order.
func (r *Reader) Blocks() []Block { return r.blocks }

// dropped reports whether the block's verdicts have been taken out.
func (r *Reader) dropped(block int) bool {
	if r.sliced == nil {
		return r.parts[block].size == 0
	}
	encoded, err := r.part(block)
	return err == nil && len(encoded) == 0 // A read meets the error again.
}

// gone reports whether the block was rightly dropped.
func (r *Reader) gone(block int) bool {
	return r.dropped(block) && (r.removals == nil || r.removals.Expired(r.blocks[block].Span))
}

// Read returns a block's verdicts.
func (r *Reader) Read(block int) ([]Verdict, error) { return r.read(block, false) }

func (r *Reader) read(block int, polite courtesy) ([]Verdict, error) {
	encoded, err := r.part(block)
	if err != nil {
		return nil, err
	}
	return r.decode(block, encoded, polite)
}

func (r *Reader) decode(block int, encoded []byte, polite courtesy) (verdicts []Verdict, err error) {
	if ended := spare.Do(r.ctx, func() { verdicts, err = r.blocks[block].decode(encoded, polite) }); ended != nil {
		return nil, ended
	}
	return verdicts, err
}

func (r *Reader) page(n int) ([]byte, error) {
	page, err := r.part(len(r.blocks) + n)
	if err == nil && n < len(r.idPages) && sha256.Sum256(page) != r.idPages[n] {
		return nil, ErrAltered
	}
	return page, err
}

func (r *Reader) lookUp(firstPage int, hash uint64) ([]int, error) {
	return r.blocksIn(firstPage+pageOf(hash, len(r.idPages)), func(h uint64) bool { return h == hash })
}

func (r *Reader) blocksIn(n int, wanted func(hash uint64) bool) ([]int, error) {
	page, err := r.page(n)
	if err != nil {
		return nil, err
	}
	return lookUp(page, wanted, len(r.blocks))
}

// WithSubject returns, in order, the blocks that may have verdicts of a subject.
func (r *Reader) WithSubject(tenant, subject string) ([]int, error) {
	return r.lookUp(len(r.idPages), subjectHash(tenant, subject))
}

// Find returns a challenge's verdict, or nil.
func (r *Reader) Find(id wire.ChallengeID) (*Verdict, error) {
	blocks, err := r.lookUp(0, idHash(id))
	for _, block := range slices.DeleteFunc(blocks, r.gone) {
		verdicts, err := r.Read(block)
		if err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(verdicts, func(v Verdict) bool { return v.ID == id }); i >= 0 {
			return &verdicts[i], nil
		}
	}
	return nil, err
}

// sameAs reports whether two copies of a pack have the same bytes, and those fit their checksums.
func (r *Reader) sameAs(other *Reader) (bool, error) {
	if r.Sliced() {
		return other.eachSlice(r.sliced, func(name string, object []byte) error { return requireObject(r.ctx, r.sliced.archive, name, object) }) == nil, nil
	}
	if !slices.Equal(r.parts, other.parts) {
		return false, nil
	}
	for _, p := range r.parts {
		ours, err := r.readPart(p)
		if err != nil {
			return false, err
		}
		if theirs, err := other.readPart(p); err != nil || !bytes.Equal(ours, theirs) {
			return false, nil //nolint:nilerr // the other may be the damaged one
		}
	}
	return true, nil
}

// checkSums reads every part against its checksum.
func (r *Reader) checkSums() error {
	for _, p := range r.parts {
		if _, err := r.readPart(p); err != nil {
			return err
		}
	}
	return nil
}

// EachBlock visits, in order, the blocks that have not been dropped for an expiry.
func (r *Reader) EachBlock(ctx context.Context, visit func(block int, verdicts []Verdict) error) error {
	return r.eachBlock(ctx, func(block int, verdicts []Verdict) func() error {
		return func() error { return visit(block, verdicts) }
	})
}

// eachBlock begins the work on blocks at once, and finishes it in order.
func (r *Reader) eachBlock(ctx context.Context, begin func(block int, verdicts []Verdict) (finish func() error)) error {
	blocks := newPipeline(ctx)
	for block := 0; block < len(r.blocks) && blocks.err == nil; block++ {
		if r.gone(block) {
			continue
		}
		blocks.start(func(polite courtesy) func() error {
			verdicts, err := r.read(block, polite)
			if err = cmp.Or(err, context.Cause(ctx)); err != nil {
				return func() error { return err }
			}
			return begin(block, verdicts)
		})
	}
	blocks.drain(0)
	return blocks.err
}

// Check reads every verdict against the chain, and both indexes against the verdicts.
func (r *Reader) Check(ctx context.Context) error {
	var made indexes
	var blocks int
	if err := r.eachBlock(ctx, func(block int, verdicts []Verdict) func() error {
		var own indexes
		own.add(block, verdicts)
		return func() error {
			made.join(own)
			blocks++
			return nil
		}
	}); err != nil {
		return err
	}
	whole := blocks == len(r.blocks)
	count := len(r.idPages)
	wanted := made.ids.pages(count)
	if !r.Sliced() {
		wanted = append(wanted, made.subjects.pages(count)...)
	} else if err := r.checkSlicedSubjects(made.subjects); err != nil {
		return err
	}
	for n, want := range wanted {
		if page, err := r.page(n); err != nil {
			return err
		} else if (whole || n >= count) && !bytes.Equal(page, want) { // The pages of ids still list the dropped.
			return ErrAltered
		}
	}
	return r.checkTrees()
}
