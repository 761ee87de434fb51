package catalog

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
)

var lasting = NewBulk[entry.Lasting](entry.LastingKind)

// Outlast makes the change outlast a restore of an older backup, or a force: the replicas list what it writes to any
// Kind, and a ledger that lacks it writes that again. The list is kept for ever, so the change must name no subject.
// A list that arrives late leaves an entry that has changed since, so a revocation in a shared entry also needs a Redo.
func (tx *Tx) Outlast(format string, args ...any) {
	tx.describe(fmt.Sprintf(format, args...))
	tx.copied = true
}

// describe makes the change a lasting one. The first description is the one that an operator sees.
func (tx *Tx) describe(what string) { tx.outlasts = cmp.Or(tx.outlasts, what) }

// Listed reports whether the replicas must list the change before it is answered.
func (tx *Tx) Listed() bool {
	return tx.outlasts != "" || slices.ContainsFunc(tx.parts, ledger.Txn.AwaitsList)
}

// AwaitList makes the change succeed only once all earlier ones are listed. It is for the repeat of a change that
// was saved, and perhaps not listed.
func (tx *Tx) AwaitList() {
	tx.guards = append(tx.guards, ledger.Cond{Key: entry.AwaitListKey})
	tx.part()
}

// recordLasting adds what Outlast and Redo ask for. It leaves out the record of changes, whose numbers a restore uses again.
func (tx *Tx) recordLasting() error {
	if tx.outlasts == "" {
		return nil
	}
	l := entry.Lasting{ID: rand.Text(), What: tx.outlasts, AtMs: tx.Now().UnixMilli(), After: tx.snapshot.rev}
	add := func(w entry.Write) {
		if tx.copied && !strings.HasPrefix(w.Key, redos.key("")) &&
			!slices.ContainsFunc(bulkPrefixes, func(prefix string) bool { return strings.HasPrefix(w.Key, prefix) }) {
			l.Writes = append(l.Writes, w)
		}
	}
	for _, part := range tx.parts {
		for _, kv := range part.Put {
			add(entry.Write(kv))
		}
		for _, key := range part.Delete {
			add(entry.Write{Key: key})
		}
	}
	for _, kv := range tx.redos {
		l.Writes = append(l.Writes, entry.Write(kv))
	}
	lasting.putIn(tx, &tx.parts[0], l.ID, &l) // Another coordinator may save the later parts.
	return tx.err
}

// A recoverable Store is a running ledger, and not a backup that is being read.
type recoverable interface{ Floor() uint64 }

var _ recoverable = (*ledger.Client)(nil)

// RecoveredSince reports whether there has been a restore or a force since that revision. Any later change may then have
// been lost, with or without a list, so nothing from before it that may be used only so often is safe to use.
func (c *Catalog) RecoveredSince(rev uint64) bool {
	store, running := c.store.(recoverable)
	return running && rev < store.Floor()
}
