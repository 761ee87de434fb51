package disklog

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"regioncheck/internal/base/sleep"
)

// A sync of a file that has grown must also commit the file system's journal, which takes about three times as long
// as one of bytes that were only overwritten. So the next segment is filled with zeros beforehand. That is never
// needed: without a spare, the segment at hand grows. journal/zeros.md has the measurements.
const (
	spareFile = "spare"
	// No spare is made until the log has written leastWritten bytes since it was opened. A spare is at most spareGrowth
	// times what it has written. So a ledger that saves little prepares little.
	spareGrowth  = 4
	leastWritten = 32 << 10
	// Zeros double what the disk writes. Above busyRate, in bytes a second, the log needs the disk more than quick syncs.
	busyRate = 32 << 20
	// zerosRate is how fast zeros are written. It keeps ahead of any log that is under busyRate, without filling the disk's
	// queue.
	zerosRate = 48 << 20
	// zerosStep is how much goes to the disk at once, and so the most that a sync of the log waits behind.
	zerosStep = 128 << 10
	// No spare is made on a disk with under leastFree bytes free, since the entries need that room.
	leastFree = 1 << 30
	// pageSize is the size of each write. Linux caches a larger one in a larger unit, all of which each sync then writes.
	pageSize = 4096
	// retryPause follows a spare that could not be made.
	retryPause = 10 * time.Second
)

// A spare is the file that will be the next segment. Its methods belong to the log's writer, and a nil one is never ready.
type spare struct {
	fs   vfs.FS
	dir  string
	most uint32

	written uint64
	busy    *rate.Limiter
	filling atomic.Bool
	size    atomic.Uint32 // of the file, once it is durable
	ctx     context.Context
	cancel  context.CancelFunc
	filler  sync.WaitGroup
}

// PrepareSegments makes the log fill its segments with zeros in the background, which makes its syncs quicker.
func (l *Log) PrepareSegments() {
	l.spare = &spare{fs: l.fs, dir: l.dir, most: l.segmentSize, busy: rate.NewLimiter(busyRate, busyRate)}
	l.spare.ctx, l.spare.cancel = context.WithCancel(context.Background())
}

func (s *spare) path() string { return s.fs.PathJoin(s.dir, spareFile) }

func (s *spare) ready() bool { return s != nil && s.size.Load() > 0 }

// wrote counts a write of the log, and begins to fill the file if that is due.
func (s *spare) wrote(bytes int) {
	s.written += uint64(bytes)
	s.busy.AllowN(time.Now(), bytes)
	if s.written < leastWritten || s.filling.Load() || s.ready() || s.busy.Tokens() < busyRate/2 {
		return
	}
	size := uint32(min(s.written*spareGrowth, uint64(s.most)))
	s.filling.Store(true)
	s.filler.Go(func() {
		defer s.filling.Store(false)
		if s.fill(size) == nil {
			s.size.Store(size)
			return
		}
		_ = s.fs.Remove(s.path()) // A disk that has failed fails the log's own writes, which tell.
		_ = sleep.For(s.ctx, retryPause)
	})
}

var errLittleSpace = errors.New("too little space is free")

func (s *spare) fill(size uint32) error {
	if usage, err := s.fs.GetDiskUsage(s.dir); err == nil && usage.AvailBytes < leastFree {
		return errLittleSpace
	}
	file, err := s.fs.Create(s.path(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: zerosStep})
	page, pace := make([]byte, pageSize), rate.NewLimiter(zerosRate, 2*zerosStep)
	for at := uint32(0); at < size && err == nil; at += pageSize {
		if at%zerosStep == 0 {
			err = pace.WaitN(s.ctx, zerosStep)
		}
		if clear(page); err == nil { // A vfs.File may change what it is given.
			_, err = file.Write(page)
		}
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// become gives the file a segment's header, and then its name. It returns the file's size.
func (s *spare) become(path string, header []byte) (size uint32, err error) {
	size = s.size.Swap(0)
	if err := overwrite(s.fs, s.path(), header, 0); err != nil {
		return 0, err
	}
	if err := s.fs.Rename(s.path(), path); err != nil {
		return 0, err
	}
	return size, SyncDir(s.fs, s.dir)
}

func (s *spare) stop() {
	if s == nil {
		return
	}
	s.cancel()
	if s.filler.Wait(); s.size.Swap(0) > 0 {
		_ = s.fs.Remove(s.path()) // The next one would replace it.
	}
}
