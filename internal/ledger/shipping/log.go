package shipping

import (
	"context"
	"errors"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"golang.org/x/sync/errgroup"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/store"
)

// A piece holds frames as the log does. They are not compressed: most of a verdict is signatures, and the leader's time is dear.
const (
	pieceBytes   = 8 << 20
	piecesAtOnce = 4
	// If one piece takes under quickPut, so many can share the link and each end in the time that it would have alone.
	quickPut = 5 * time.Second
	// mergeAt is how many small pieces are shipped again as one, so that a quiet ledger's do not pile up.
	mergeAt = 16
	// perEntry is what a piece's size counts beside each entry's data, as the store does. It is more than a frame's header.
	perEntry = 64
)

const idle = math.MaxUint64

// ShipLog puts the applied entries that the series lacks in the archive. Any that were packed first come with the next base.
func (w *Writer) ShipLog(ctx context.Context) error {
	applied := w.leader.Store.Applied().Index
	shipped := w.Shipped()
	if shipped >= applied {
		return nil
	}
	if err := w.checkSeries(ctx); err != nil {
		return err
	}
	w.shippingAfter.Store(shipped)
	defer w.shippingAfter.Store(idle)
	return w.ship(ctx, shipped, applied)
}

// Shipped returns the entry up to which the series has all those that are not packed.
func (w *Writer) Shipped() uint64 {
	_, shipped := w.objects().of(w.series, kindPiece).chain(w.leader.Store.Snapshot().Index)
	return shipped
}

// ship puts the entries after one index and up to another. Pieces that shared a slow link would all run out of time
// together, so they go one by one until one has been quick.
func (w *Writer) ship(ctx context.Context, after, last uint64) error {
	puts, putting := errgroup.WithContext(ctx)
	puts.SetLimit(piecesAtOnce)
	var quickLink bool
	for after < last && putting.Err() == nil {
		piece, frames, err := w.readPiece(after, last)
		if err != nil {
			return errors.Join(err, puts.Wait())
		}
		after = piece.last
		if quickLink {
			puts.Go(func() error { return w.put(ctx, piece, frames, alone) })
			continue
		}
		began := time.Now()
		if err := w.put(ctx, piece, frames, alone); err != nil {
			return err
		}
		quickLink = time.Since(began) < quickPut
	}
	return errors.Join(puts.Wait(), ctx.Err())
}

func (w *Writer) readPiece(after, last uint64) (piece object, frames []byte, _ error) {
	entries, err := w.leader.Entries(after+1, last+1, pieceBytes)
	if errors.Is(err, raft.ErrCompacted) {
		return piece, nil, store.ErrBehind
	} else if err != nil {
		return piece, nil, err
	}
	entries, upkeep := firstPiece(entries)
	piece = w.newObject(kindPiece, after, after+uint64(len(entries)))
	piece.file = w.pieceFile
	piece.rev = w.series.stamp(entries[len(entries)-1])
	for _, e := range entries {
		piece.bytes += uint64(len(e.GetData())) + perEntry
	}
	frames = make([]byte, 0, piece.bytes)
	for _, e := range entries {
		frames = disklog.AppendFrame(frames, e, e.GetIndex())
	}
	piece.bytes = piece.namedBytes(upkeep)
	return piece, frames, nil
}

// mergeable returns the longest end of a chain that is worth shipping as one piece, if any. Its first piece is at most half
// of it, so a byte is shipped again only a few times.
func mergeable(chain objects) (run objects) {
	var rest uint64
	for i := len(chain) - 1; i >= 0 && rest+chain[i].bytes <= pieceBytes; i-- {
		if len(chain)-i >= mergeAt && chain[i].bytes <= rest {
			run = chain[i:]
		}
		rest += chain[i].bytes
	}
	return run
}
