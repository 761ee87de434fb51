// Package catalog keeps a coordinator's copy of the ledger's catalog: tenants, API keys, regions,
// verifiers and whatever else a package declares with NewKind.
package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"regioncheck/internal/base/fair"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger"
)

const (
	pollWait = time.Second
	// staleAfter bounds how long a coordinator that has lost the ledger goes on honouring a key
	// that may have been revoked meanwhile.
	staleAfter = 5 * time.Second
	retryPause = 50 * time.Millisecond
	// loadTimeout is far more than a whole catalog needs, since each try starts over.
	loadTimeout = 2 * time.Minute
)

// Store is the part of the ledger that holds the catalog.
type Store interface {
	Txn(ctx context.Context, txn ledger.Txn) (uint64, error)
	Changes(ctx context.Context, afterRev uint64, wait time.Duration, skip ...string) (ledger.Changes, error)
	Scan(ctx context.Context, keys ledger.Range) (ledger.Rows, error)
	NowMs() int64
}

// Catalog follows the ledger's catalog. It is safe for concurrent use.
type Catalog struct {
	store    Store
	skip     []string
	list     *listCopy // nil unless KeepList is called
	snapshot atomic.Pointer[Snapshot]
	// confirmed is when the latest successful read began.
	confirmed atomic.Pointer[time.Time]
	steady    atomic.Pointer[steadyReading]
	applying  sync.Mutex
	syncing   *semaphore.Weighted // a lock whose waiters can give up

	shapes     shapeCache
	allowances sync.Map // tenant to *rate.Limiter
}

// New returns an empty catalog. Sync fills it and Follow keeps it current.
func New(store Store) *Catalog {
	c := &Catalog{store: store, skip: bulkPrefixes, syncing: semaphore.NewWeighted(1)}
	c.shapes.room, c.shapes.decoding = fair.NewPool(decodedBytes), fair.NewTurns(decodingLimits)
	c.snapshot.Store(&Snapshot{catalog: c, superseded: make(chan struct{})})
	c.confirmed.Store(&time.Time{})
	return c
}

// WithoutTenants is New for a catalog that leaves out every kind with a quota, and so is quick to read.
func WithoutTenants(store Store) *Catalog {
	c := New(store)
	for kind := range quotas {
		c.skip = append(slices.Clip(c.skip), kind+"/")
	}
	return c
}

// Now is the ledger's time, which follows a majority of clocks. Changes are dated by it, so that no one coordinator's clock
// can shorten a wait or end a token's life.
func (c *Catalog) Now() time.Time { return time.UnixMilli(c.store.NowMs()).UTC() }

// Snapshot returns the catalog as last read.
func (c *Catalog) Snapshot() *Snapshot { return c.snapshot.Load() }

// ErrStale is why nothing is served from a catalog that is not Fresh.
var ErrStale = errors.New("this coordinator cannot reach the ledger")

// Fresh reports whether the ledger has vouched for the snapshot in the last few seconds.
func (c *Catalog) Fresh() bool { return time.Since(*c.confirmed.Load()) < staleAfter }

// Follow applies changes as they happen, until ctx ends.
func (c *Catalog) Follow(ctx context.Context) {
	for ctx.Err() == nil {
		var err error
		if c.Fresh() {
			poll, cancel := context.WithTimeout(ctx, staleAfter)
			err = c.read(poll, pollWait)
			cancel()
		} else {
			err = c.Load(ctx)
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot read the catalog", "error", err)
			_ = sleep.For(ctx, retryPause)
		}
	}
}

// Load brings the catalog up to date, however far behind it is. It fails soon if the ledger does not answer.
func (c *Catalog) Load(ctx context.Context) error {
	probe, cancel := context.WithTimeout(ctx, 2*pollWait)
	defer cancel()
	if _, err := c.store.Scan(probe, ledger.Range{}); err != nil {
		return fmt.Errorf("read the catalog: %w", err)
	}
	ctx, cancel = context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	return c.read(ctx, 0)
}

// Sync returns a snapshot with every change that was made before the call.
// Callers that arrive together share one read.
func (c *Catalog) Sync(ctx context.Context) (*Snapshot, error) {
	arrived := time.Now()
	if err := c.syncing.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.syncing.Release(1)
	if !c.confirmed.Load().After(arrived) {
		if err := c.read(ctx, 0); err != nil {
			return nil, err
		}
	}
	return c.Snapshot(), nil
}

// Seek gives look the snapshot. If look does not find what it wants, which another coordinator may
// have only just written, Seek asks the ledger and gives it one more.
func (c *Catalog) Seek(ctx context.Context, look func(*Snapshot) (found bool)) error {
	if look(c.Snapshot()) {
		return nil
	} else if err := ctx.Err(); err != nil {
		return err
	}
	snapshot, err := c.Sync(ctx)
	if err == nil {
		look(snapshot)
	}
	return err
}

func (c *Catalog) read(ctx context.Context, wait time.Duration) error {
	began, instant := time.Now(), c.instant()
	changes, err := c.readChanges(ctx, wait)
	if err != nil {
		return fmt.Errorf("read the catalog: %w", err)
	}
	c.applying.Lock()
	defer c.applying.Unlock()
	// A read that another has overtaken holds nothing new, but a full one that began later is
	// the truth even at a lower revision: the ledger was restored from a backup.
	latest := began.After(*c.confirmed.Load())
	if old := c.Snapshot(); changes.Rev > old.rev || changes.Full && latest && changes.Rev < old.rev {
		next, err := old.with(changes)
		if err != nil {
			return err
		}
		c.snapshot.Store(next)
		close(old.superseded)
	}
	if latest {
		c.noteSteady(instant, began)
		c.confirmed.Store(&began)
	}
	return nil
}
