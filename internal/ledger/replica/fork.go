package replica

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"regioncheck/internal/ledger/entry"
)

// Raft compares only terms and indexes, so it cannot see a replica that has applied something else. Each announcement
// therefore has a digest of its sender's state, and whichever replica is further on compares that with its own.

// forkLife is how long a peer's different digest counts. The ledger thus goes on soon after an operator has stopped that peer.
const forkLife = 2 * time.Second

// forks notes when each peer last showed another state than this replica's.
type forks struct {
	mu     sync.Mutex
	seenAt map[string]time.Time
}

// note reports whether the fork is news.
func (f *forks) note(peer string) (news bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.seenAt == nil {
		f.seenAt = map[string]time.Time{}
	}
	news, f.seenAt[peer] = time.Since(f.seenAt[peer]) > forkLife, time.Now()
	return news
}

// err is nil unless the ledger has forked.
func (f *forks) err() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.seenAt, func(_ string, at time.Time) bool { return time.Since(at) > forkLife })
	if len(f.seenAt) == 0 {
		return nil
	}
	return fmt.Errorf("the ledger has forked: this replica has other verdicts or changes than %s; stop the replica that differs from most, and replace it",
		strings.Join(slices.Sorted(maps.Keys(f.seenAt)), ", "))
}

func (e *engine) compare(peer string, theirs entry.Digest) {
	if e.store.Contradicts(theirs) && e.forks.note(peer) {
		e.cfg.Log.Error("the ledger has forked, and answers no coordinator while both replicas run", "peer", peer, "entry", theirs.After.Index)
	}
}
