package pack

import (
	"cmp"
	"context"
	"crypto/sha256"
	"hash/crc32"
	"io"
	"math"

	"regioncheck/internal/ledger/spare"
)

// A Writer makes a pack. It holds a few blocks in memory, and 16 bytes for each verdict.
type Writer struct {
	// CommitToSubjects lets a false redaction show. It is set before the first Add.
	CommitToSubjects bool

	to io.Writer
	pipeline

	info    Info
	dir     directory
	indexes indexes
	before  [32]byte
	pending []Verdict
	bytes   int
	trees   [][]byte
}

// NewWriter returns a writer of one pack.
func NewWriter(ctx context.Context, to io.Writer) *Writer {
	return &Writer{to: to, pipeline: newPipeline(ctx), info: Info{FirstIssuedMs: math.MaxUint64}}
}

// Add adds a verdict, given the chain's hash before it. Each tenant's must come together, and in order.
func (w *Writer) Add(v Verdict, before [32]byte) error {
	if len(w.pending) == blockVerdicts || w.bytes >= blockBytes || len(w.pending) > 0 && w.pending[0].Tenant != v.Tenant {
		w.endBlock()
	}
	if len(w.pending) == 0 {
		w.before = before
	}
	w.pending, w.bytes = append(w.pending, v), w.bytes+len(v.Body)+len(v.Subject)
	return w.err
}

func (w *Writer) endBlock() {
	first, last := w.pending[0], w.pending[len(w.pending)-1]
	span := Span{Tenant: first.Tenant, First: first.Seq, LeastMs: first.TimeMs, MostMs: first.TimeMs}
	for _, v := range w.pending {
		span.extend(Span{Last: v.Seq, LeastMs: v.TimeMs, MostMs: v.TimeMs})
		w.info.FirstIssuedMs, w.info.LastIssuedMs = min(w.info.FirstIssuedMs, issued(v.ID)), max(w.info.LastIssuedMs, issued(v.ID))
	}
	w.info.Spans = appendOrExtend(w.info.Spans, span)
	number, verdicts := len(w.dir.blocks), w.pending
	w.dir.blocks = append(w.dir.blocks, Block{Span: span, count: len(verdicts), before: w.before, chain: last.Chain})
	w.start(func(polite courtesy) func() error {
		var names [32]byte
		var encoded []byte
		var own indexes
		err := spare.Do(w.ctx, func() {
			names, encoded = hashNames(verdicts), encodeBlock(verdicts, polite)
			if w.CommitToSubjects {
				names = withCommitments(names, verdicts)
			}
			own.add(number, verdicts)
		})
		return func() error {
			w.dir.blocks[number].names = names
			w.indexes.join(own)
			w.writePart(encoded)
			return cmp.Or(err, w.err)
		}
	})
	w.pending, w.bytes = make([]Verdict, 0, len(verdicts)), 0
}

func (w *Writer) writePart(b []byte) {
	w.dir.parts = append(w.dir.parts, part{size: uint64(len(b)), sum: crc32.Checksum(b, castagnoli)})
	w.write(b)
}

func (w *Writer) write(b []byte) {
	if w.info.Bytes += uint64(len(b)); w.err == nil {
		_, w.err = w.to.Write(b)
	}
}

// Close ends the pack.
func (w *Writer) Close() (Info, error) {
	if len(w.pending) > 0 {
		w.endBlock()
	}
	if w.drain(0); w.err != nil {
		return Info{}, w.err
	}
	pages := w.indexes.pages()
	for i, page := range pages {
		if i < len(pages)/2 {
			w.dir.idPages = append(w.dir.idPages, sha256.Sum256(page))
		}
		w.writePart(page) // A vfs.File may change what it is given.
	}
	for _, tree := range w.trees {
		w.writePart(tree)
	}
	return w.end()
}

func (w *Writer) end() (Info, error) {
	w.write(appendTrailer(w.dir.encode(), magic))
	w.info.Sum = sha256.Sum256(w.dir.content())
	return w.info, w.err
}
