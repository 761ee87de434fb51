package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"golang.org/x/time/rate"

	"regioncheck/internal/ledger/disklog"
)

// discarded is where a damaged index goes, in one step, to be deleted.
const discarded = "index.discarded"

const (
	// A new memtable is cleared while an entry waits, which for 32 MiB of fresh memory took over 100 ms.
	memTableSize = 8 << 20
	cacheSize    = 256 << 20
	// errorPause slows Pebble, which retries a failed flush at once and for ever.
	errorPause = 100 * time.Millisecond
)

var (
	errIndexDamaged  = errors.New("the index is damaged")
	errIndexOutdated = fmt.Errorf("%w, or of another release", errIndexDamaged)
)

// An index is the Pebble database that finds verdicts and catalog entries. It holds nothing that the snapshot and the log cannot
// give again, so one that is damaged is deleted when it closes. It is safe for any goroutine, but for pacedAt.
type index struct {
	*pebble.DB
	opts *Options
	// pace limits the writing of tables. keepPace sets it, in the goroutine that applies, which owns pacedAt.
	pace    *rate.Limiter
	pacedAt time.Time
	// forgot is the revision at which the catalog last forgot a key.
	forgot atomic.Uint64
	// manifests counts those that Pebble has begun.
	manifests atomic.Uint64
	// compacting is when a purge began to compact it, if one is.
	compacting atomic.Pointer[time.Time]
	damaged    atomic.Bool
}

func (x *index) open() (Applied, error) {
	if err := errors.Join(x.opts.FS.RemoveAll(x.opts.path(discarded)), disklog.MakeDir(x.opts.FS, x.opts.path("index"))); err != nil {
		return Applied{}, err
	}
	opts := &pebble.Options{
		FS:                          pacedFS{x.opts.FS, x.pace},
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		DisableWAL:                  true,
		CacheSize:                   cacheSize,
		MemTableSize:                memTableSize,
		MemTableStopWritesThreshold: 16,
		L0CompactionThreshold:       4,
		L0StopWritesThreshold:       64,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 2 },
		Logger:                      pebbleLogger{x.opts.Log},
		MaxManifestFileSize:         1, // see renewManifest
		EventListener: &pebble.EventListener{
			ManifestCreated: func(info pebble.ManifestCreateInfo) {
				if info.Err == nil {
					x.manifests.Add(1)
				}
			},
			BackgroundError: func(err error) {
				x.opts.Failed(err)
				time.Sleep(errorPause)
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				x.damaged.Store(true)
				x.opts.Failed(fmt.Errorf("%w: %w", errIndexDamaged, info.Details))
			},
		},
	}
	for i := range opts.Levels {
		opts.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
		// Keys share their prefixes anyway, and the rest is mostly hashes.
		opts.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	var err error
	if x.DB, err = pebble.Open(x.opts.path("index"), opts); err != nil {
		// Pebble has no one kind of error for a file that is missing or cut short. So whatever is
		// not the disk's own failure is taken for damage, which costs only time.
		if _, ofDisk := errors.AsType[syscall.Errno](err); !ofDisk || errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%w: %w", errIndexDamaged, err)
		}
		return Applied{}, err
	}
	var applied Applied
	var current bool
	_, err = get(x.DB, []byte{tableLayout}, func(value []byte) error {
		current = bytes.Equal(value, []byte{indexLayout}) || bytes.Equal(value, []byte{extendedLayout})
		return nil
	})
	used, failure := get(x.DB, []byte{tableApplied}, func(value []byte) (err error) {
		applied, err = decodeApplied(value)
		current = current && err == nil
		return nil
	})
	if err = errors.Join(err, failure); err != nil {
		return applied, err
	} else if used && !current {
		return applied, errIndexOutdated
	}
	return applied, x.Set([]byte{tableLayout}, []byte{indexLayout}, pebble.NoSync)
}

// flushBriefly shortens the next start, which is not worth a long wait on a disk that may be dead.
func (x *index) flushBriefly() {
	x.pace.SetLimit(rate.Inf)
	if flushed, err := x.AsyncFlush(); err == nil {
		select {
		case <-flushed:
		case <-time.After(time.Second):
		}
	}
}

func (x *index) close() (err error) {
	if x.DB != nil {
		err = x.Close()
	}
	if disk := x.opts.FS; x.damaged.Load() {
		err = errors.Join(err, disk.RemoveAll(x.opts.path(discarded)), disk.Rename(x.opts.path("index"), x.opts.path(discarded)))
	}
	return err
}

// get passes a key's value to use, which must not keep it.
func get(from pebble.Reader, key []byte, use func(value []byte) error) (found bool, err error) {
	value, closer, err := from.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, errors.Join(use(value), closer.Close())
}

// scan gives use an iterator over the keys from lower to before upper.
func scan(from pebble.Reader, lower, upper []byte, use func(*pebble.Iterator) error) error {
	it, err := from.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	return errors.Join(use(it), it.Close())
}

type pebbleLogger struct{ log *slog.Logger }

func (l pebbleLogger) Infof(format string, v ...any) {
	l.log.Debug("index", "detail", fmt.Sprintf(format, v...))
}

func (l pebbleLogger) Errorf(format string, v ...any) {
	l.log.Error("index", "detail", fmt.Sprintf(format, v...))
}

// Fatalf must not return. Pebble calls it if it cannot write its manifest.
func (l pebbleLogger) Fatalf(format string, v ...any) {
	l.log.Error("the index cannot go on; the process must be started again", "detail", fmt.Sprintf(format, v...))
	panic(fmt.Sprintf(format, v...))
}
