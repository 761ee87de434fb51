package entry

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
)

const (
	// LastingKind is the kind of catalog entry that holds a Lasting. None is ever changed or deleted.
	LastingKind = "lasting"
	// AwaitListKey is never written. A Txn with a condition on it is answered only once the leader has listed all that came before.
	AwaitListKey = LastingKind + "/"

	// lastingVersion is the first byte of the entry, as of any in the catalog. JSON follows it.
	lastingVersion = 1
)

// A Lasting is a copy of a change to the catalog that no recovery may undo, such as a revocation or a hold.
// It is saved with the change. Replicas list it beside the removals, and a ledger that lacks it makes the change again.
type Lasting struct {
	// ID is random.
	ID string `json:"id"`
	// What tells an operator what was changed, and AtMs when.
	What string `json:"what"`
	AtMs int64  `json:"at_ms"`
	// After is the revision of the catalog that the change was made from.
	After  uint64  `json:"after,string"`
	Writes []Write `json:"writes"`
}

// A Write puts a value under a key, or with no value deletes the key.
type Write struct {
	Key   string `json:"key"`
	Value []byte `json:"value,omitempty"`
}

// Key is its key in the catalog.
func (l *Lasting) Key() string { return LastingKind + "/" + l.ID }

// KV returns its entry of the catalog.
func (l *Lasting) KV() (KV, error) {
	encoded, err := json.Marshal(l)
	return KV{Key: l.Key(), Value: append([]byte{lastingVersion}, encoded...)}, err
}

// Applicable reports whether a Txn could hold it and its writes. All that a ledger has made are so.
func (l *Lasting) Applicable() bool {
	return len(l.Key()) <= MaxName && !slices.ContainsFunc(l.Writes, func(w Write) bool { return w.Key == "" || len(w.Key) > MaxName || listed(KV(w)) })
}

// listed reports whether an entry of the catalog goes in the replicas' lists.
func listed(kv KV) bool {
	return strings.HasPrefix(kv.Key, RemovalKind+"/") || strings.HasPrefix(kv.Key, LastingKind+"/")
}

// LastingAmong returns those among the entries.
func LastingAmong(entries ...KV) (found []Lasting, err error) {
	for _, e := range entries {
		if !strings.HasPrefix(e.Key, LastingKind+"/") {
			continue
		}
		var l Lasting
		if len(e.Value) == 0 || e.Value[0] != lastingVersion || json.Unmarshal(e.Value[1:], &l) != nil || l.Key() != e.Key {
			return nil, fmt.Errorf("%s: it needs a newer version of this program", e.Key)
		}
		found = append(found, l)
	}
	return found, nil
}

// A List holds what every recovery must apply.
type List struct {
	Removals []Removal `json:"removals"`
	Lasting  []Lasting `json:"lasting,omitempty"`
}

// Len counts both kinds.
func (l List) Len() int { return len(l.Removals) + len(l.Lasting) }

// These keep a page far below the limit of a message, and of a Txn.
const (
	pageItems = 500
	pageBytes = 4 << 20
)

// Page returns some of those that follow the first skip, and none only at the end. The removals come first.
func (l List) Page(skip int) (page List) {
	removals := l.Removals[min(skip, len(l.Removals)):]
	page.Removals = removals[:min(len(removals), pageItems)]
	lasting := l.Lasting[min(max(skip-len(l.Removals), 0), len(l.Lasting)):]
	for size := 0; len(page.Lasting) < len(lasting) && page.Len() < pageItems && size < pageBytes; {
		for _, w := range lasting[len(page.Lasting)].Writes {
			size += len(w.Key) + len(w.Value)
		}
		page.Lasting = lasting[:len(page.Lasting)+1]
	}
	return page
}

// Pages yields the whole list, with the changes in the order in which they were made, since a ledger applies each page by itself.
// The record that a restore left a change out has no writes, and comes before that change.
func (l List) Pages(yield func(List) bool) {
	l.Lasting = slices.SortedStableFunc(slices.Values(l.Lasting), func(a, b Lasting) int {
		return cmp.Or(cmp.Compare(a.After, b.After), cmp.Compare(len(a.Writes), len(b.Writes)))
	})
	for skip := 0; skip < l.Len(); {
		page := l.Page(skip)
		if skip += page.Len(); !yield(page) {
			return
		}
	}
}

// List returns what the Txn adds to the replicas' lists.
func (t Txn) List() (list List, err error) {
	if list.Removals, err = t.Removals(0); err == nil {
		list.Lasting, err = LastingAmong(t.Put...)
	}
	return list, err
}

// Lists reports whether the Txn adds to the replicas' lists.
func (t Txn) Lists() bool { return slices.ContainsFunc(t.Put, listed) }

// ChangeKind is that of the catalog's records of who changed what.
const ChangeKind = "change"

// Requested reports whether the Txn records a change that somebody asked for.
func (t Txn) Requested() bool {
	return slices.ContainsFunc(t.Put, func(kv KV) bool { return strings.HasPrefix(kv.Key, ChangeKind+"/") })
}

// AwaitsList reports whether the Txn may be answered only once the leader's list is up to date.
func (t Txn) AwaitsList() bool {
	return t.Lists() || slices.Contains(t.If, Cond{Key: AwaitListKey})
}
