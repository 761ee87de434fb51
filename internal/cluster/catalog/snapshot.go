package catalog

import (
	"fmt"
	"maps"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/tidwall/btree"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/ledger"
)

// Snapshot is the catalog at one revision. Neither it nor its entries may be changed.
type Snapshot struct {
	catalog      *Catalog
	rev          uint64
	tables       map[string]table
	superseded   chan struct{}
	termsChanged time.Time
	termsRev     uint64
	waiting      sync.Map // each Redo's values, once they are decoded
}

type table struct {
	rev  uint64
	rows *btree.Map[string, row]
}

type row struct {
	rev   uint64
	value any
}

var noRows = btree.NewMap[string, row](0)

func (s *Snapshot) rows(kind string) *btree.Map[string, row] {
	if rows := s.tables[kind].rows; rows != nil {
		return rows
	}
	return noRows
}

// Superseded is closed once there is a newer snapshot.
func (s *Snapshot) Superseded() <-chan struct{} { return s.superseded }

// with returns the snapshot after changes. The two share all rows that the changes leave alone.
// Calls must not overlap.
func (s *Snapshot) with(changes ledger.Changes) (*Snapshot, error) {
	next := &Snapshot{catalog: s.catalog, rev: changes.Rev, tables: map[string]table{}, superseded: make(chan struct{})}
	if !changes.Full {
		maps.Copy(next.tables, s.tables)
	}
	next.termsChanged, next.termsRev = s.termsChanged, s.termsRev
	if s.termsChangeWith(changes) {
		next.termsChanged, next.termsRev = time.Now(), changes.Rev
	}
	rowsOf := func(kind string) *btree.Map[string, row] {
		if old := next.tables[kind]; old.rows == nil {
			next.tables[kind] = table{changes.Rev, btree.NewMap[string, row](0)}
		} else if old.rev != changes.Rev {
			next.tables[kind] = table{changes.Rev, old.rows.Copy()}
		}
		return next.tables[kind].rows
	}
	for _, key := range changes.Deleted {
		kind, id, _ := strings.Cut(key, "/")
		rowsOf(kind).Delete(id)
	}
	values, failures := make([]any, len(changes.Put)), make([]error, len(changes.Put))
	workers := 1 // A change must leave the other cores to checks. No check is served without a whole copy.
	if changes.Full {
		workers = max(4, runtime.GOMAXPROCS(0)/2)
	}
	parallel.AtMost(workers, changes.Put, func(i int, entry *ledger.Entry) {
		if kind, _, _ := strings.Cut(entry.Key, "/"); decoders[kind] != nil {
			values[i], failures[i] = decoders[kind](entry.Value)
		}
	})
	for i, entry := range changes.Put {
		if failures[i] != nil {
			return nil, fmt.Errorf("catalog entry %q: %w", entry.Key, failures[i])
		}
		if kind, id, _ := strings.Cut(entry.Key, "/"); values[i] != nil {
			rowsOf(kind).Load(id, row{rev: entry.Rev, value: values[i]})
		}
	}
	return next, nil
}
