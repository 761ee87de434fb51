// Package catalogtest holds a catalog in memory, for tests that need no ledger.
package catalogtest

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
)

// Store is the ledger's catalog, without the ledger.
type Store struct {
	// Saved has every change, in order.
	Saved []ledger.Txn
	// Ahead is how far the ledger's time is ahead of this machine's.
	Ahead time.Duration
	// Clock, if set, is the ledger's time.
	Clock func() int64

	mu      sync.Mutex
	rev     uint64
	floor   uint64
	entries map[string]ledger.Entry
}

// New returns the store of a new cluster.
func New() *Store { return NewAt(version.Newest) }

// NewAt returns an empty store at some cluster version.
func NewAt(active version.Cluster) *Store {
	s := &Store{entries: map[string]ledger.Entry{}}
	if active > version.V1 {
		s.raise(active)
	}
	return s
}

// Finish raises the cluster version to the newest. A catalog shows that after its next Sync.
func (s *Store) Finish() { s.raise(version.Newest) }

func (s *Store) raise(to version.Cluster) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rev++
	s.entries[entry.VersionKey] = ledger.Entry{Key: entry.VersionKey, Value: entry.VersionKV(to).Value, Rev: s.rev}
}

// NowMs is as the ledger's.
func (s *Store) NowMs() int64 {
	if s.Clock != nil {
		return s.Clock()
	}
	return time.Now().Add(s.Ahead).UnixMilli()
}

// Floor is as the ledger's.
func (s *Store) Floor() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.floor
}

// Recover begins another history, as a restore does.
func (s *Store) Recover() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rev++
	s.floor = s.rev
}

// Txn is as the ledger's.
func (s *Store) Txn(_ context.Context, txn ledger.Txn) (uint64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range txn.If {
		if s.entries[c.Key].Rev != c.Rev {
			return 0, ledger.ErrConflict
		}
	}
	s.rev++
	s.Saved = append(s.Saved, txn)
	for _, kv := range txn.Put {
		s.entries[kv.Key] = ledger.Entry{Key: kv.Key, Value: kv.Value, Rev: s.rev}
	}
	for _, key := range txn.Delete {
		delete(s.entries, key)
	}
	return s.rev, nil
}

// Changes always returns the whole catalog.
func (s *Store) Changes(_ context.Context, _ uint64, wait time.Duration, skip ...string) (ledger.Changes, error) {
	time.Sleep(min(wait, 10*time.Millisecond))
	s.mu.Lock()
	defer s.mu.Unlock()
	changes := ledger.Changes{Rev: s.rev, Full: true}
	for _, entry := range s.entries {
		if !slices.ContainsFunc(skip, func(prefix string) bool { return strings.HasPrefix(entry.Key, prefix) }) {
			changes.Put = append(changes.Put, entry)
		}
	}
	return changes, nil
}

// Scan returns the whole range as one page, and skips nothing.
func (s *Store) Scan(_ context.Context, keys ledger.Range) (page ledger.Rows, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, entry := range s.entries {
		if keys.From <= key && key < keys.To {
			page.Entries = append(page.Entries, entry)
		}
	}
	slices.SortFunc(page.Entries, func(a, b ledger.Entry) int { return strings.Compare(a.Key, b.Key) })
	return page, nil
}
