// Package catalog keeps a coordinator's copy of the ledger's catalog: tenants, API keys, regions,
// verifiers and whatever else a package declares with NewKind.
package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger"
)

const (
	pollWait = time.Second
	// staleAfter bounds how long a coordinator that has lost the ledger goes on honouring a key
	// that may have been revoked meanwhile.
	staleAfter = 5 * time.Second
	retryPause = 50 * time.Millisecond
)

// Store is the part of the ledger that holds the catalog.
type Store interface {
	Txn(ctx context.Context, txn ledger.Txn) (uint64, error)
	Changes(ctx context.Context, afterRev uint64, wait time.Duration, skip ...string) (ledger.Changes, error)
}

// Catalog follows the ledger's catalog. It is safe for concurrent use.
type Catalog struct {
	store    Store
	snapshot atomic.Pointer[Snapshot]
	// confirmed is when the latest successful read began.
	confirmed atomic.Pointer[time.Time]
	applying  sync.Mutex
	syncing   *semaphore.Weighted // a lock whose waiters can give up
}

// New returns an empty catalog. Sync fills it and Follow keeps it current.
func New(store Store) *Catalog {
	c := &Catalog{store: store, syncing: semaphore.NewWeighted(1)}
	c.snapshot.Store(&Snapshot{superseded: make(chan struct{})})
	c.confirmed.Store(&time.Time{})
	return c
}

// Snapshot returns the catalog as last read.
func (c *Catalog) Snapshot() *Snapshot { return c.snapshot.Load() }

// ErrStale is why nothing is served from a catalog that is not Fresh.
var ErrStale = errors.New("this coordinator cannot reach the ledger")

// Fresh reports whether the ledger has vouched for the snapshot in the last few seconds.
func (c *Catalog) Fresh() bool { return time.Since(*c.confirmed.Load()) < staleAfter }

// Follow applies changes as they happen, until ctx ends.
func (c *Catalog) Follow(ctx context.Context) {
	for ctx.Err() == nil {
		wait := pollWait
		if !c.Fresh() {
			wait = 0
		}
		poll, cancel := context.WithTimeout(ctx, wait+pollWait)
		err := c.read(poll, wait)
		cancel()
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot read the catalog", "error", err)
			_ = sleep.For(ctx, retryPause)
		}
	}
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
	}
	snapshot, err := c.Sync(ctx)
	if err == nil {
		look(snapshot)
	}
	return err
}

func (c *Catalog) read(ctx context.Context, wait time.Duration) error {
	began := time.Now()
	changes, err := c.store.Changes(ctx, c.Snapshot().rev, wait)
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
		c.confirmed.Store(&began)
	}
	return nil
}

// Update runs change against the current catalog and saves what it put and deleted, all or
// nothing. If an entry that it read through tx changes first, it runs again. On success the
// snapshot shows the result.
func (c *Catalog) Update(ctx context.Context, change func(tx *Tx) error) error {
	for {
		snapshot, err := c.Sync(ctx)
		if err != nil {
			return err
		}
		tx := &Tx{snapshot: snapshot}
		if err := errors.Join(change(tx), tx.err); err != nil {
			return err
		}
		if len(tx.txn.Put)+len(tx.txn.Delete) == 0 {
			return nil
		}
		_, err = c.store.Txn(ctx, tx.txn)
		if errors.Is(err, ledger.ErrConflict) {
			continue
		}
		if err != nil {
			return fmt.Errorf("change the catalog: %w", err)
		}
		_, err = c.Sync(ctx)
		return err
	}
}
