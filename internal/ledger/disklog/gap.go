package disklog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// sector is the least that a disk writes whole. What a power cut leaves unwritten reads as zeros.
const sector = 512

// A GapError is damage in what had been synced. The log can be appended to only after SetAside.
type GapError struct {
	log  *Log
	at   Place
	size int // of the frames that are lost
	// header is the lost frame's, if that is whole. Otherwise only the good frames on either side tell what is lost.
	header *header
	// next is zero if no good frame follows.
	last, next entry.Position
}

func (g *GapError) Error() string {
	return fmt.Sprintf("%s is damaged at byte %d", g.log.path(max(g.at.Segment, 1)), g.at.Offset)
}

// diagnose returns nil if all that follows the last good frame is zeros, or a write that was cut short.
func (l *Log) diagnose(last entry.Position) (gap *GapError, dropped int64, err error) {
	rest, err := l.rest(l.end)
	later, listErr := l.segmentsAfter(l.end.Segment)
	if err = errors.Join(err, listErr); err != nil {
		return nil, 0, err
	}
	sealed := int(unseal(rest, l.end)) - int(l.end.Offset)
	used, synced := withoutZeros(rest), len(later) > 0 || sealed > 0
	if !synced && (used == 0 || bytes.HasPrefix(rest, []byte(unsynced))) {
		return nil, int64(used), nil
	}
	g := &GapError{log: l, at: l.end, size: max(used, sealed), last: last}
	if limit, ok, err := l.header(l.end.Segment + 1); err != nil {
		return nil, 0, err
	} else if ok {
		g.size = int(limit) - int(l.end.Offset)
	}
	// A torn write leaves zeros in the very part that fails its checksum.
	failed, lost := frameHeader, last.Index+1
	if h, ok := readHeader(rest); ok {
		g.size, g.header, lost = frameHeader+int(h.size), &h, h.Index
		failed = g.size
	}
	unflagged, err := l.lacksSyncFlags(l.end.Segment)
	if err != nil {
		return nil, 0, err
	}
	placed := g.header != nil
	err = l.salvage(l.end, func(h header, _ []byte, at Place) bool {
		if !placed {
			if g.next, placed = h.Position, true; at.Segment == g.at.Segment {
				g.size = int(at.Offset - g.at.Offset)
			}
		}
		// A commit index is poor evidence of a sync, since a follower that is behind writes entries that are committed already.
		synced = synced || h.afterSync || unflagged && h.commit >= lost
		return !synced
	})
	if err != nil || !synced && (failed > len(rest) || blank(rest[:failed], g.at.Offset)) {
		return nil, int64(used), err
	}
	return g, 0, nil
}

// lacksSyncFlags reports whether a segment is of a release that set afterSync in no frame.
func (l *Log) lacksSyncFlags(segment uint32) (bool, error) {
	found := make([]byte, len(magicV1))
	err := l.ReadAt(found, Place{Segment: segment})
	if errors.Is(err, ErrDamaged) {
		return false, nil
	}
	return string(found) == magicV1, err
}

// withoutZeros returns the length of b without the zeros at its end.
func withoutZeros(b []byte) int {
	var zeros [sector]byte
	for bytes.HasSuffix(b, zeros[:]) {
		b = b[:len(b)-sector]
	}
	return len(bytes.TrimRight(b, "\x00"))
}

// blank reports whether some sector has only zeros of b, which starts at the given offset.
func blank(b []byte, offset uint32) bool {
	for size := sector - int(offset%sector); len(b) > 0; size = sector {
		size = min(size, len(b))
		if withoutZeros(b[:size]) == 0 {
			return true
		}
		b = b[size:]
	}
	return false
}

// rest returns a segment from a place to its good length.
func (l *Log) rest(at Place) (b []byte, err error) {
	if at.Segment == 0 {
		return nil, nil
	}
	limit, ok, err := l.header(at.Segment + 1)
	if err != nil {
		return nil, err
	} else if !ok {
		limit = math.MaxUint32
	}
	err = l.reading(at.Segment, func(file vfs.File) error {
		stat, err := file.Stat()
		if err != nil {
			return err
		}
		b = make([]byte, max(min(int64(limit), stat.Size())-int64(at.Offset), 0))
		_, err = io.ReadFull(io.NewSectionReader(file, int64(at.Offset), int64(len(b))), b)
		return err
	})
	return b, err
}

// salvage visits the good frames from a place to the end of the log, across any damage.
func (l *Log) salvage(from Place, visit func(h header, data []byte, at Place) (more bool)) error {
	later, err := l.segmentsAfter(from.Segment)
	if err != nil {
		return err
	}
	for at := from; ; at, later = (Place{later[0], Start.Offset}), later[1:] {
		rest, err := l.rest(at)
		if err != nil {
			return err
		}
		if !eachSound(rest, func(h header, data []byte, offset int) bool {
			return visit(h, data, Place{at.Segment, at.Offset + uint32(offset)})
		}) || len(later) == 0 {
			return nil
		}
	}
}

// Wanted names the entries that would prove what is lost: those from an index to a position. With a whole header that is
// one entry. Without, it is a log's entries from the last good frame to the next. No entries can prove a lost header at the end of the log.
func (g *GapError) Wanted() (from uint64, to entry.Position) {
	if g.header != nil {
		return g.header.Index, g.header.Position
	}
	return max(g.last.Index, 1), g.next
}

// Commit returns how much of the log before the gap the lost frame's header shows to be committed.
func (g *GapError) Commit() uint64 {
	if g.header == nil {
		return 0
	}
	return min(g.header.commit, g.header.Index-1)
}

// frames returns what is lost, if the entries are those that are wanted and prove it.
//
// A frame may replace earlier ones, so the lost frames need not follow on from the last good one. But a log that has
// both that entry and the next good one has all that this one must have between them.
func (g *GapError) frames(entries []*raftpb.Entry) (frames []byte) {
	from, to := g.Wanted()
	if len(entries) == 0 || entries[0].GetIndex() != from || positionOf(entries[len(entries)-1]) != to || from+uint64(len(entries)-1) != to.Index {
		return nil
	}
	switch {
	case g.header != nil:
		if !g.header.fits(entries[0].GetData()) {
			return nil
		}
	case g.last.Index == 0:
		entries = entries[:len(entries)-1]
	case positionOf(entries[0]) == g.last && len(entries) > 1:
		entries = entries[1 : len(entries)-1]
	default:
		return nil
	}
	for _, e := range entries {
		frames = AppendFrame(frames, e, 0)
	}
	if len(frames) != g.size {
		return nil
	}
	return frames
}

// Fits reports whether the entries fill the gap.
func (g *GapError) Fits(entries []*raftpb.Entry) bool { return g.frames(entries) != nil }

// Fill writes entries that fit over the damage. The log must then be opened again.
func (g *GapError) Fill(entries []*raftpb.Entry) error {
	return g.log.overwrite(g.frames(entries), g.at)
}

// Beyond returns the entries from an index to a position, if they can be read after the gap.
func (g *GapError) Beyond(from uint64, to entry.Position) (found []*raftpb.Entry) {
	var run []*raftpb.Entry
	var next Place
	_ = g.log.salvage(g.at, func(h header, data []byte, at Place) bool { // what cannot be read is not found
		if at != next && (at != Place{next.Segment + 1, Start.Offset}) || h.Index < from {
			run = nil // the frames that were passed over may have replaced it
		}
		if next = at.Data(len(data)); h.Index >= from && h.Index <= min(to.Index, from+uint64(len(run))) {
			if run = append(run[:h.Index-from], h.entry(slices.Clone(data))); h.Position == to {
				found = run
			}
		}
		return found == nil
	})
	return found
}
