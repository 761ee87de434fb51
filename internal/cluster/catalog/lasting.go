package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"

	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
)

// Every change outlasts a restore or a force, unless it opts out. Update saves one entry.Lasting with it, the replicas add
// that to their lists, and a ledger that lacks it writes what it holds before it serves.
//
// The kind of each write decides what it holds:
//
//   - By default, a copy. A list that arrives late leaves an entry that has been changed since.
//   - ListedAs and AlsoListedAs give a rule, which lists what the write means as a Redo. That is for an entry which is too
//     large to copy, names a subject, or has parts that change apart.
//   - Unlisted lists nothing.
//
// The lists are kept for ever, and no erasure reaches them. So a kind that names a subject, or that traffic or a timer
// writes, must not be copied. What a Redo cannot make again is marked as lost: see Kind.Lose.
var lasting = NewBulk[entry.Lasting](entry.LastingKind).Unlisted()

// A Write is a change to one entry. Before is nil if the entry is new, and After if it is deleted.
type Write[T any] struct {
	ID            string
	Before, After *T
}

// A listing is how a kind's writes are listed. The zero value lists nothing.
type listing[T any] struct {
	copied bool
	rule   func(tx *Tx, writes []Write[T])
}

// Unlisted returns the kind with no listing of its writes, so that a restore of an older backup undoes them.
// It serves for a whole kind, in its declaration, or for one routine write to a kind that is listed.
func (k Kind[T]) Unlisted() Kind[T] {
	k.listing = listing[T]{}
	return k
}

// Unlisted is as a Kind's.
func (b Bulk[T]) Unlisted() Bulk[T] { return Bulk[T](Kind[T](b).Unlisted()) }

// ListedAs has rule list what one change's writes to the kind mean, in place of a copy.
func (k Kind[T]) ListedAs(rule func(tx *Tx, writes []Write[T])) Kind[T] {
	return k.Unlisted().AlsoListedAs(rule)
}

// AlsoListedAs is ListedAs, beside the copy.
func (k Kind[T]) AlsoListedAs(rule func(tx *Tx, writes []Write[T])) Kind[T] {
	k.rule = rule
	return k
}

// toList gathers one change's entry.Lasting.
type toList struct {
	what   string
	writes []entry.Write
	// rules have yet to run. They are kept by kind.
	rules map[string]runner
}

type runner interface{ run(tx *Tx) }

type pendingRule[T any] struct {
	rule   func(tx *Tx, writes []Write[T])
	writes []Write[T]
}

func (p *pendingRule[T]) run(tx *Tx) { p.rule(tx, p.writes) }

// list comes after an entry is put, or with no value deleted.
func (f format[T]) list(tx *Tx, id string, value *T, stored []byte) {
	if f.copied {
		tx.toList.writes = append(tx.toList.writes, entry.Write{Key: f.key(id), Value: stored})
	}
	if f.rule == nil {
		return
	}
	pending, begun := tx.toList.rules[f.name].(*pendingRule[T])
	if !begun {
		pending = &pendingRule[T]{rule: f.rule}
		tx.toList.rules[f.name] = pending
	}
	before, _ := Kind[T]{f}.Get(tx.snapshot, id)
	pending.writes = append(pending.writes, Write[T]{id, before, value})
}

// Describe words the change for an operator who reads the lists. The first description stands. It must name no subject.
func (tx *Tx) Describe(format string, args ...any) {
	tx.toList.what = cmp.Or(tx.toList.what, fmt.Sprintf(format, args...))
}

// Listed reports whether the replicas may have to list the change before it is answered.
func (tx *Tx) Listed() bool {
	return len(tx.toList.writes) > 0 || len(tx.toList.rules) > 0 || slices.ContainsFunc(tx.parts, ledger.Txn.AwaitsList)
}

// AwaitList makes the change succeed only once all earlier ones are listed. It is for the repeat of a change that
// was saved, and perhaps not listed.
func (tx *Tx) AwaitList() {
	tx.guards = append(tx.guards, ledger.Cond{Key: entry.AwaitListKey})
	tx.part()
}

func (tx *Tx) runRules() {
	for _, kind := range slices.Sorted(maps.Keys(tx.toList.rules)) {
		tx.toList.rules[kind].run(tx)
	}
	clear(tx.toList.rules)
}

// recordLasting adds the change's entry.Lasting, if it has anything to list.
func (tx *Tx) recordLasting() error {
	tx.runRules()
	writes := tx.toList.writes
	if len(writes) == 0 {
		return tx.err
	}
	kind, _, _ := strings.Cut(writes[0].Key, "/")
	tx.Describe("changed an entry of the kind %q", kind)
	l := entry.Lasting{ID: rand.Text(), What: tx.toList.what, AtMs: tx.Now().UnixMilli(), After: tx.snapshot.rev, Writes: writes}
	decisive := cmp.Or(tx.decisive, new(len(tx.parts)-1))
	lasting.putIn(tx, &tx.parts[*decisive], l.ID, &l)
	return tx.err
}

// EachListedBeforeFinish calls visit with each write that was listed before the present cluster version became active.
func (c *Catalog) EachListedBeforeFinish(ctx context.Context, visit func(entry.Write)) error {
	finished := activeVersion.RevisionOf(c.Snapshot(), "")
	return lasting.Each(ctx, c, "", ledger.LastKey, func(_ string, l *entry.Lasting) {
		if l.After < finished {
			for _, w := range l.Writes {
				visit(w)
			}
		}
	})
}

// A recoverable Store is a running ledger, and not a backup that is being read.
type recoverable interface{ Floor() uint64 }

var _ recoverable = (*ledger.Client)(nil)

// givenUp has at most one entry, which only the ledger writes.
var givenUp = NewKind[uint64](strings.TrimSuffix(entry.GivenUpKey, "/")).Unlisted()

// RecoveredSince reports whether there has been a restore, a force or an accepted rollback since that revision. Any later change may then have
// been lost, with or without a list, so nothing from before it that may be used only so often is safe to use.
func (c *Catalog) RecoveredSince(rev uint64) bool {
	store, running := c.store.(recoverable)
	return running && rev < max(store.Floor(), givenUp.RevisionOf(c.Snapshot(), ""))
}
