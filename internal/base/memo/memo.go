// Package memo keeps results that can be worked out again, within a bound on their bytes.
//
// Use it wherever callers choose the keys. The bound is for all of them together, so no number of tenants or requests exceeds it.
package memo

import (
	"container/list"
	"sync"
	"time"
)

// entryBytes is about what keeping an entry takes, beside what its key and value point to.
const entryBytes = 200

// A Cache drops the entries that were put longest ago, when it is full or their time is up. It is safe for concurrent use.
type Cache[K comparable, V any] struct {
	mostBytes int
	lifetime  time.Duration

	mu    sync.Mutex
	byKey map[K]*list.Element
	// oldestFirst has each *entry, and bytes is the sum of theirs.
	oldestFirst list.List
	bytes       int
	// expiring says that a timer is set. One is whenever there is an entry, so an idle cache empties too.
	expiring bool
}

type entry[K comparable, V any] struct {
	key   K
	value V
	bytes int
	until time.Time
}

// New returns an empty cache.
func New[K comparable, V any](mostBytes int, lifetime time.Duration) *Cache[K, V] {
	return &Cache[K, V]{mostBytes: mostBytes, lifetime: lifetime, byKey: map[K]*list.Element{}}
}

// Get returns a key's value, which others may get too.
func (c *Cache[K, V]) Get(key K) (value V, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if kept := c.byKey[key]; kept != nil {
		return kept.Value.(*entry[K, V]).value, true
	}
	return value, false
}

// Take removes a key's value and returns it, so that the caller may change it.
func (c *Cache[K, V]) Take(key K) (value V, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if kept := c.byKey[key]; kept != nil {
		return c.remove(kept), true
	}
	return value, false
}

// Put replaces a key's value. It is given the bytes that the two point to, and keeps no value that is larger than the whole cache.
func (c *Cache[K, V]) Put(key K, value V, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if kept := c.byKey[key]; kept != nil {
		c.remove(kept)
	}
	bytes += entryBytes
	if bytes > c.mostBytes {
		return
	}
	for c.bytes+bytes > c.mostBytes {
		c.remove(c.oldestFirst.Front())
	}
	c.byKey[key] = c.oldestFirst.PushBack(&entry[K, V]{key, value, bytes, time.Now().Add(c.lifetime)})
	c.bytes += bytes
	if !c.expiring {
		c.expiring = true
		time.AfterFunc(c.lifetime, c.expire)
	}
}

func (c *Cache[K, V]) remove(kept *list.Element) V {
	removed := c.oldestFirst.Remove(kept).(*entry[K, V])
	delete(c.byKey, removed.key)
	c.bytes -= removed.bytes
	return removed.value
}

func (c *Cache[K, V]) expire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for oldest := c.oldestFirst.Front(); oldest != nil; oldest = c.oldestFirst.Front() {
		if left := time.Until(oldest.Value.(*entry[K, V]).until); left > 0 {
			time.AfterFunc(left, c.expire)
			return
		}
		c.remove(oldest)
	}
	c.expiring = false
}
