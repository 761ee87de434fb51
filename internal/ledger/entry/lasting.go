package entry

import (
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

// Page returns up to size of those that follow the first skip. The removals come first.
func (l List) Page(skip, size int) List {
	n := len(l.Removals)
	within := func(i, end int) int { return min(max(i, 0), end) }
	return List{
		Removals: l.Removals[within(skip, n):within(skip+size, n)],
		Lasting:  l.Lasting[within(skip-n, len(l.Lasting)):within(skip+size-n, len(l.Lasting))],
	}
}

// List returns what the Txn adds to the replicas' lists.
func (t Txn) List() (list List, err error) {
	if list.Removals, err = t.Removals(0); err == nil {
		list.Lasting, err = LastingAmong(t.Put...)
	}
	return list, err
}

// AwaitsList reports whether the Txn may be answered only once the leader's list is up to date.
func (t Txn) AwaitsList() bool {
	return slices.ContainsFunc(t.Put, listed) || slices.Contains(t.If, Cond{Key: AwaitListKey})
}
