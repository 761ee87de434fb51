package catalog

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"regioncheck/internal/ledger"
)

// formatVersion is the first byte of every stored entry. JSON follows it.
const formatVersion = 1

var decoders = map[string]func([]byte) (any, error){}

// Kind is one type of entry. Its entries are stored under the keys "name/id".
type Kind[T any] struct{ name string }

// NewKind declares a kind. Call it only to initialise a package variable.
func NewKind[T any](name string) Kind[T] {
	decoders[name] = func(stored []byte) (any, error) {
		if len(stored) == 0 || stored[0] != formatVersion {
			return nil, errors.New("unknown format version")
		}
		value := new(T)
		return value, json.Unmarshal(stored[1:], value)
	}
	return Kind[T]{name}
}

// Get returns the entry with that id.
func (k Kind[T]) Get(s *Snapshot, id string) (*T, bool) {
	value, ok := s.tables[k.name].rows[id].value.(*T)
	return value, ok
}

// Find is Get for an entry that another coordinator may have only just written.
func (k Kind[T]) Find(ctx context.Context, c *Catalog, id string) (value *T, found bool, err error) {
	err = c.Seek(ctx, func(s *Snapshot) bool {
		value, found = k.Get(s, id)
		return found
	})
	return value, found, err
}

// All yields the entries whose ids start with prefix, in the order of their ids.
func (k Kind[T]) All(s *Snapshot, prefix string) iter.Seq2[string, *T] {
	return func(yield func(string, *T) bool) {
		for _, id := range slices.Sorted(maps.Keys(s.tables[k.name].rows)) {
			if value, _ := k.Get(s, id); strings.HasPrefix(id, prefix) && !yield(id, value) {
				return
			}
		}
	}
}

// Revision changes whenever an entry of this kind does, so it can key a cache.
func (k Kind[T]) Revision(s *Snapshot) uint64 { return s.tables[k.name].rev }

// Tx is one attempt at a change. It does not see its own writes.
type Tx struct {
	snapshot *Snapshot
	txn      ledger.Txn
	err      error
}

// Snapshot is what the change starts from. Only entries taken with Read are guarded.
func (tx *Tx) Snapshot() *Snapshot { return tx.snapshot }

// Read returns a shallow copy of the entry, or the zero value, and makes the change depend on
// the entry staying as it is.
func (k Kind[T]) Read(tx *Tx, id string) (value T, ok bool) {
	tx.txn.If = append(tx.txn.If, ledger.Cond{Key: k.key(id), Rev: tx.snapshot.tables[k.name].rows[id].rev})
	if found, ok := k.Get(tx.snapshot, id); ok {
		return *found, true
	}
	return value, false
}

// Put writes an entry.
func (k Kind[T]) Put(tx *Tx, id string, value T) {
	encoded, err := json.Marshal(&value)
	tx.err = errors.Join(tx.err, err)
	tx.txn.Put = append(tx.txn.Put, ledger.KV{Key: k.key(id), Value: append([]byte{formatVersion}, encoded...)})
}

// Delete removes an entry, if there is one.
func (k Kind[T]) Delete(tx *Tx, id string) { tx.txn.Delete = append(tx.txn.Delete, k.key(id)) }

func (k Kind[T]) key(id string) string { return k.name + "/" + id }
