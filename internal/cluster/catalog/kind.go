package catalog

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sort"
	"strings"

	"github.com/go-json-experiment/json"

	"regioncheck/internal/ledger"
)

// The first byte of a stored entry is formatVersion, which JSON follows, or rawVersion.
const formatVersion, rawVersion = 1, 2

// Raw is a value that is stored as it is. As JSON it would take a third more.
type Raw []byte

var decoders = map[string]func([]byte) (any, error){}

// format is how one type of entry is stored, under the keys "name/id".
type format[T any] struct {
	name string
	listing[T]
}

func declare[T any](name string) format[T] {
	decoders[name] = func(stored []byte) (any, error) { return decode[T](stored) }
	return format[T]{name, listing[T]{copied: true}}
}

func decode[T any](stored []byte) (*T, error) {
	value := new(T)
	if raw, isRaw := any(value).(*Raw); isRaw && len(stored) > 0 && stored[0] == rawVersion {
		*raw = stored[1:]
		return value, nil
	}
	if len(stored) == 0 || stored[0] != formatVersion {
		return nil, errors.New("unknown format version")
	}
	return value, json.Unmarshal(stored[1:], value)
}

func (f format[T]) key(id string) string { return f.name + "/" + id }

// Put writes an entry.
func (f format[T]) Put(tx *Tx, id string, value T) {
	f.putIn(tx, tx.part(), id, &value)
	tx.note(f.name, id, &value)
}

func (f format[T]) putIn(tx *Tx, part *ledger.Txn, id string, value *T) {
	stored := tx.encode(value)
	// Every coordinator reads every change, and may skip none. One that could not be read would stop them all.
	if _, err := decode[T](stored); err != nil && tx.err == nil {
		tx.err = fmt.Errorf("catalog entry %q could not be read back: %w", f.key(id), err)
	}
	part.Put = append(part.Put, ledger.KV{Key: f.key(id), Value: stored})
	f.list(tx, id, value, stored)
}

// encode returns a value as it is stored.
func (tx *Tx) encode(value any) []byte {
	if raw, isRaw := value.(*Raw); isRaw {
		return append([]byte{rawVersion}, *raw...)
	}
	encoded, err := json.Marshal(value)
	tx.err = errors.Join(tx.err, err)
	return append([]byte{formatVersion}, encoded...)
}

// Delete removes an entry, if there is one.
func (f format[T]) Delete(tx *Tx, id string) {
	part := tx.part()
	part.Delete = append(part.Delete, f.key(id))
	tx.note(f.name, id, nil)
	f.list(tx, id, nil, nil)
	tx.mend(f.key(id))
}

// Kind is a type of entry that every coordinator keeps in memory, and reads before it starts.
// One that tenants can add to needs a Quota. Its writes outlast a restore, unless it is Unlisted.
type Kind[T any] struct{ format[T] }

// NewKind declares a kind. Call it only to initialise a package variable.
func NewKind[T any](name string) Kind[T] { return Kind[T]{declare[T](name)} }

// Get returns the entry with that id.
func (k Kind[T]) Get(s *Snapshot, id string) (*T, bool) {
	found, _ := s.rows(k.name).Get(id)
	value, ok := found.value.(*T)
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
		s.rows(k.name).Ascend(prefix, func(id string, r row) bool { return strings.HasPrefix(id, prefix) && yield(id, r.value.(*T)) })
	}
}

// Count returns how many entries have ids that start with prefix, without going through them.
func (k Kind[T]) Count(s *Snapshot, prefix string) int { return s.count(k.name, prefix) }

func (s *Snapshot) count(kind, prefix string) int {
	rows := s.rows(kind)
	firstWith := func(is func(id string) bool) int {
		return sort.Search(rows.Len(), func(i int) bool {
			id, _, _ := rows.GetAt(i)
			return is(id)
		})
	}
	return firstWith(func(id string) bool { return id > prefix && !strings.HasPrefix(id, prefix) }) - firstWith(func(id string) bool { return id >= prefix })
}

// Revision changes whenever an entry of this kind does, so it can key a cache.
func (k Kind[T]) Revision(s *Snapshot) uint64 { return s.tables[k.name].rev }

// RevisionOf is when one entry was last written, or 0 if there is none.
func (k Kind[T]) RevisionOf(s *Snapshot, id string) uint64 {
	found, _ := s.rows(k.name).Get(id)
	return found.rev
}

// Read returns a shallow copy of the entry, or the zero value, and makes the change depend on
// the entry staying as it is.
func (k Kind[T]) Read(tx *Tx, id string) (value T, ok bool) {
	tx.guards = append(tx.guards, ledger.Cond{Key: k.key(id), Rev: k.RevisionOf(tx.snapshot, id)})
	if found, ok := k.Get(tx.snapshot, id); ok {
		return *found, true
	}
	return value, false
}
