package catalog

import (
	"fmt"
	"maps"
	"strings"

	"regioncheck/internal/ledger"
)

// Snapshot is the catalog at one revision. Neither it nor its entries may be changed.
type Snapshot struct {
	rev        uint64
	tables     map[string]table
	superseded chan struct{}
}

type table struct {
	rev  uint64
	rows map[string]row
}

type row struct {
	rev   uint64
	value any
}

// Superseded is closed once there is a newer snapshot.
func (s *Snapshot) Superseded() <-chan struct{} { return s.superseded }

// with returns the snapshot after changes. It copies only the tables that they touch.
func (s *Snapshot) with(changes ledger.Changes) (*Snapshot, error) {
	next := &Snapshot{rev: changes.Rev, tables: map[string]table{}, superseded: make(chan struct{})}
	if !changes.Full {
		maps.Copy(next.tables, s.tables)
	}
	copied := map[string]bool{}
	rowsOf := func(kind string) map[string]row {
		if !copied[kind] {
			copied[kind] = true
			rows := make(map[string]row, len(next.tables[kind].rows))
			maps.Copy(rows, next.tables[kind].rows)
			next.tables[kind] = table{rev: changes.Rev, rows: rows}
		}
		return next.tables[kind].rows
	}
	for _, key := range changes.Deleted {
		kind, id, _ := strings.Cut(key, "/")
		delete(rowsOf(kind), id)
	}
	for _, entry := range changes.Put {
		kind, id, _ := strings.Cut(entry.Key, "/")
		decode, declared := decoders[kind]
		if !declared {
			continue
		}
		value, err := decode(entry.Value)
		if err != nil {
			return nil, fmt.Errorf("catalog entry %q: %w", entry.Key, err)
		}
		rowsOf(kind)[id] = row{rev: entry.Rev, value: value}
	}
	return next, nil
}
