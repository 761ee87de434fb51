package disklog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// A Visitor is given a frame and its place.
type Visitor func(e *raftpb.Entry, commit uint64, at Place) error

// Scan visits each frame from the given one to the end of the log, or to the
// first damage, and returns the place after the last. It changes nothing.
func (l *Log) Scan(from Place, visit Visitor) (end Place, err error) {
	if _, ok, err := l.header(from.Segment); err != nil || !ok && from == Start {
		return Place{Segment: from.Segment - 1}, err
	}
	for end = from; ; end = (Place{end.Segment + 1, Start.Offset}) {
		limit, more, err := l.header(end.Segment + 1)
		if err != nil {
			return end, err
		}
		if !more {
			limit = math.MaxUint32
		}
		if end, err = l.scanSegment(end, limit, visit); err != nil || end.Offset != limit {
			return end, err
		}
	}
}

// Replay is Scan, and makes the log ready to be appended to where that ended. It returns
// the size of a last write that was cut short. Any other damage is returned as a *GapError.
// last is the entry before from, which matters only if the first frame is bad.
func (l *Log) Replay(from Place, last entry.Position, visit Visitor) (dropped int64, err error) {
	l.end, err = l.Scan(from, func(e *raftpb.Entry, commit uint64, at Place) error {
		last = positionOf(e)
		return visit(e, commit, at)
	})
	if err == nil && l.end.Segment > 0 {
		// A killed process leaves bytes that can be read but are not yet durable.
		err = l.overwrite(nil, l.end)
	}
	if err != nil {
		return 0, err
	}
	gap, dropped, err := l.diagnose(last)
	if gap != nil {
		return 0, gap
	}
	return dropped, err
}

// segmentsAfter lists the segments above the given one, in order.
func (l *Log) segmentsAfter(segment uint32) (later []uint32, err error) {
	names, err := l.fs.List(l.dir)
	for _, name := range names {
		digits, isLog := strings.CutSuffix(name, ".log")
		if n, err := strconv.ParseUint(digits, 10, 32); isLog && err == nil && uint32(n) > segment {
			later = append(later, uint32(n))
		}
	}
	slices.Sort(later)
	return later, err
}

// header returns the good length of the segment before the given one. It
// returns false if there is no such segment, or its header is not whole.
func (l *Log) header(segment uint32) (before uint32, ok bool, err error) {
	var h [segmentHeader]byte
	switch err := l.ReadAt(h[:], Place{Segment: segment}); {
	case errors.Is(err, ErrDamaged):
		return 0, false, nil
	case err != nil:
		return 0, false, err
	case binary.BigEndian.Uint32(h[segmentHeader-4:]) != Checksum(h[:segmentHeader-4]):
		return 0, false, nil
	case string(h[:len(magic)]) != magic && string(h[:len(magic)]) != magicV1:
		return 0, false, fmt.Errorf("%s needs a newer version of this program", l.path(segment))
	}
	return binary.BigEndian.Uint32(h[len(magic):]), true, nil
}

func (l *Log) scanSegment(at Place, limit uint32, visit Visitor) (Place, error) {
	file, err := l.fs.Open(l.path(at.Segment))
	if errors.Is(err, fs.ErrNotExist) {
		return at, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return at, err
	}
	defer file.Close()
	r := bufio.NewReaderSize(io.NewSectionReader(file, int64(at.Offset), max(int64(limit)-int64(at.Offset), 0)), 1<<20)
	for {
		e, commit, err := ReadFrame(r)
		if errors.Is(err, io.EOF) || errors.Is(err, ErrDamaged) {
			return at, nil
		}
		if err == nil {
			err = visit(e, commit, at)
		}
		if err != nil {
			return at, err
		}
		at = at.Data(len(e.GetData()))
	}
}

// SetAside gives up all that follows a gap. It copies the rest of that segment, and renames the later ones, so that no trim takes them.
func (l *Log) SetAside() error {
	rest, err := l.rest(l.end)
	if rest = Salvage(rest, (*raftpb.Entry).GetData); err == nil && len(rest) > 0 {
		err = WriteFile(l.fs, l.asidePath(l.end.Segment), rest)
	}
	if err != nil {
		return err
	}
	l.readers.closeAll()
	later, err := l.segmentsAfter(l.end.Segment)
	for _, segment := range later {
		err = errors.Join(err, l.fs.Rename(l.path(segment), l.asidePath(segment)))
	}
	if err = errors.Join(err, SyncDir(l.fs, l.dir)); err != nil {
		return err
	}
	return l.nextSegment()
}

const asideSuffix = ".aside"

// asidePath returns a free name. A segment's number is used again after SetAside.
func (l *Log) asidePath(segment uint32) string {
	for path, n := l.path(segment), 2; ; path, n = fmt.Sprint(l.path(segment), ".", n), n+1 {
		if _, err := l.fs.Stat(path + asideSuffix); err != nil {
			return path + asideSuffix
		}
	}
}

// Aside names the files that SetAside has made, even in part.
func (l *Log) Aside() ([]string, error) {
	names, err := l.fs.List(l.dir)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, asideSuffix) }), err
}

// DropAside deletes them.
func (l *Log) DropAside() error {
	names, err := l.Aside()
	for _, name := range names {
		err = errors.Join(err, l.fs.Remove(l.fs.PathJoin(l.dir, name)), SyncDir(l.fs, l.dir))
	}
	return err
}
