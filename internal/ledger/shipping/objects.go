// Package shipping keeps a backup of the ledger in its archive, by log shipping, and reads it again.
//
// The backup is a base, which is a snapshot and its rows, and pieces of the log that follow it. The snapshot's packs are the
// archive's own. Every object is encrypted to the cluster's backup key, which no replica can open, and signed by the replica
// that wrote it. None is ever changed, and its name says all that a writer needs to know, so a new leader goes on from a listing.
//
// The objects of one ledger under one key are a series. Committed entries never differ within one, so pieces may overlap.
package shipping

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"regioncheck/internal/ledger/entry"
)

// prefix ends in the format's version.
const prefix = "backup-1-"

type series struct {
	// turn and history are those of the archive's claim.
	turn    uint64
	history entry.History
	// keys is a hash of the backup key and of the authority that certified the writer.
	keys uint64
}

type kind string

const (
	kindSnapshot kind = "snapshot"
	kindRows     kind = "rows"
	kindPiece    kind = "log"
)

// An object is what its name says.
type object struct {
	series
	kind kind
	// term counts the elections of the history up to its writer's. So no leader uses a name again that another may delete.
	term uint64
	// A piece has the entries after one index and up to another. Both are the snapshot's for the other kinds.
	after, last uint64
	// bytes is a piece's size, as namedBytes gives it. rev is a snapshot's revision of the catalog, or the stamp of a piece's last entry.
	bytes, rev uint64
	// file is the name that rows have in a data folder, or an earlyFile.
	file string
}

func (o object) name() string {
	return fmt.Sprintf(prefix+"%d-%d-%x-%d-%d-%d-%d-%d-%s", o.turn, uint64(o.history), o.keys, o.term, o.after, o.last, o.bytes, o.rev, cmp.Or(o.file, string(o.kind)))
}

func parse(name string) (o object, ok bool) {
	_, err := fmt.Sscanf(name, prefix+"%d-%d-%x-%d-%d-%d-%d-%d-%s", &o.turn, &o.history, &o.keys, &o.term, &o.after, &o.last, &o.bytes, &o.rev, &o.kind)
	if strings.Contains(string(o.kind), ".") {
		o.kind, o.file = kindRows, string(o.kind)
	}
	return o, err == nil && o.name() == name
}

// purpose binds an object's encryption and signature to its name.
func (o object) purpose() string { return "regioncheck " + o.name() }

// objects are in no order.
type objects []object

// parseAll leaves out the names that are no object's.
func parseAll(names []string) (all objects) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if o, ok := parse(name); ok {
			all = append(all, o)
		}
	}
	return all
}

func (all objects) where(keep func(object) bool) objects {
	return slices.DeleteFunc(slices.Clone(all), func(o object) bool { return !keep(o) })
}

func (all objects) of(s series, k kind) objects {
	return all.where(func(o object) bool { return o.series == s && o.kind == k })
}

// since leaves out those that begin before an index.
func (all objects) since(index uint64) objects {
	return all.where(func(o object) bool { return o.after >= index })
}

// chain returns the fewest pieces that go as far as any from an index without a gap, in order, and where they end.
func (all objects) chain(from uint64) (pieces objects, end uint64) {
	sorted := slices.SortedStableFunc(slices.Values(all), func(a, b object) int { return cmp.Compare(a.after, b.after) })
	for end = from; ; {
		best := object{last: end}
		for ; len(sorted) > 0 && sorted[0].after <= end; sorted = sorted[1:] {
			if sorted[0].last > best.last {
				best = sorted[0]
			}
		}
		if best.last == end {
			return pieces, end
		}
		pieces = append(pieces, best)
		end = best.last
	}
}

// reach returns the last entry that a recovery from a series would have, or 0.
func (all objects) reach(s series) (furthest uint64) {
	for _, base := range all.of(s, kindSnapshot) {
		_, end := all.of(s, kindPiece).chain(base.last)
		furthest = max(furthest, end)
	}
	return furthest
}

// compare puts the series of a later claim last. 0.6.0 could give one turn to a ledger and to its restore.
func (s series) compare(other series) int {
	return cmp.Or(cmp.Compare(s.turn, other.turn), cmp.Compare(s.history, other.history))
}

// lastBase returns the base that reaches furthest, among those of the last ledger that has one.
func (all objects) lastBase() (_ object, found bool) {
	bases := all.where(func(o object) bool { return o.kind == kindSnapshot })
	if len(bases) == 0 {
		return object{}, false
	}
	reach := func(base object) uint64 {
		_, end := all.of(base.series, kindPiece).chain(base.last)
		return end
	}
	return slices.MaxFunc(bases, func(a, b object) int {
		return cmp.Or(a.compare(b.series), cmp.Compare(reach(a), reach(b)), cmp.Compare(a.term, b.term), cmp.Compare(a.last, b.last))
	}), true
}
