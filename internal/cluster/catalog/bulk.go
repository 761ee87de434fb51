package catalog

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"regioncheck/internal/ledger"
)

// bulkPrefixes are the keys that a snapshot leaves out.
var bulkPrefixes []string

// Bulk is a type of entry that is large, or grows with history. It stays in the ledger, so each
// read is a call, and is linearizable. Its writes outlast a restore, unless it is Unlisted.
type Bulk[T any] struct{ format[T] }

// NewBulk declares a kind that stays in the ledger. Call it only to initialise a package variable.
func NewBulk[T any](name string) Bulk[T] {
	bulkPrefixes = append(bulkPrefixes, name+"/")
	return Bulk[T]{declare[T](name)}
}

// Get returns the entry with that id, or the zero value.
func (b Bulk[T]) Get(ctx context.Context, c *Catalog, id string) (value T, found bool, err error) {
	value, rev, err := b.GetWithRevision(ctx, c, id)
	return value, rev != 0, err
}

// Read is Get, and makes the change depend on the entry staying as it is. If it fails, so does the change.
func (b Bulk[T]) Read(tx *Tx, id string) (value T, found bool) {
	value, rev, err := b.GetWithRevision(tx.ctx, tx.catalog, id)
	tx.guards, tx.err = append(tx.guards, ledger.Cond{Key: b.key(id), Rev: rev}), errors.Join(tx.err, err)
	return value, rev != 0
}

// PutOnceDecided is Put for an entry that must be there exactly if the change is sure to be saved whole.
func (b Bulk[T]) PutOnceDecided(tx *Tx, id string, value T) {
	if tx.decisive == nil {
		b.Put(tx, id, value)
	} else {
		b.putIn(tx, &tx.parts[*tx.decisive], id, &value)
	}
}

// PutAtLast is Put for one Unlisted entry that tells at what steady time the change's last part was sent to the ledger.
func (b Bulk[T]) PutAtLast(tx *Tx, entry func(steadyMs int64) (id string, value T)) {
	tx.atLast = func() {
		id, value := entry(tx.catalog.SteadyMs())
		b.putIn(tx, &tx.parts[len(tx.parts)-1], id, &value)
	}
}

// GetWithRevision is Get with the revision that last wrote the entry, or 0 if there is none.
func (b Bulk[T]) GetWithRevision(ctx context.Context, c *Catalog, id string) (value T, rev uint64, err error) {
	err = b.scan(ctx, c, id, id+"\x00", func(_ string, at uint64, found *T) { value, rev = *found, at })
	return value, rev, err
}

// Each calls visit with the entries whose ids are from one to before another, in order.
func (b Bulk[T]) Each(ctx context.Context, c *Catalog, from, to string, visit func(id string, value *T)) error {
	return b.scan(ctx, c, from, to, func(id string, _ uint64, value *T) { visit(id, value) })
}

// While is Each for as long as visit wants more.
func (b Bulk[T]) While(ctx context.Context, c *Catalog, from, to string, visit func(id string, value *T) (more bool)) error {
	return b.scanWhile(ctx, c, from, to, func(id string, _ uint64, value *T) bool { return visit(id, value) })
}

func (b Bulk[T]) scan(ctx context.Context, c *Catalog, from, to string, visit func(id string, rev uint64, value *T)) error {
	return b.scanWhile(ctx, c, from, to, func(id string, rev uint64, value *T) bool {
		visit(id, rev, value)
		return true
	})
}

func (b Bulk[T]) scanWhile(ctx context.Context, c *Catalog, from, to string, visit func(id string, rev uint64, value *T) (more bool)) error {
	for keys := (ledger.Range{From: b.key(from), To: b.key(to)}); keys.From != ""; {
		page, err := c.store.Scan(ctx, keys)
		if err != nil {
			return fmt.Errorf("read the catalog: %w", err)
		}
		for _, entry := range page.Entries {
			value, err := decode[T](entry.Value)
			if err != nil {
				return fmt.Errorf("catalog entry %q: %w", entry.Key, err)
			}
			if !visit(strings.TrimPrefix(entry.Key, b.key("")), entry.Rev, value) {
				return nil
			}
		}
		keys.From = page.Next
	}
	return nil
}
