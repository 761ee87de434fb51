package catalog

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
)

// lostEntries say which entries are out of date, because a recovery lost a change that the lists could not hold in full.
// Each value tells the operator what to do. They are kept by lostID, since a deleted key's name stays and may be a subject's.
var lostEntries = NewKind[string](lostKind).Unlisted()

const lostKind = "lost"

// mostNamed bounds how many losses are named at once.
const mostNamed = 20

func lostID(key string) string {
	kind, _, _ := strings.Cut(key, "/")
	return fmt.Sprintf("%s/%.16x", kind, sha256.Sum256([]byte(key)))
}

// Lose marks an entry as out of date. It is for a Redo. The caller refuses the work that rests on the entry,
// and also writes something that every change to the entry reads, so that no change overlooks the mark.
func (k Kind[T]) Lose(tx *Tx, id, format string, args ...any) {
	lostEntries.Put(tx, lostID(k.key(id)), fmt.Sprintf(format, args...))
}

// IsLost reports whether an entry is marked as out of date.
func (k Kind[T]) IsLost(s *Snapshot, id string) bool { return s.isLost(k.key(id)) }

func (s *Snapshot) isLost(key string) (lost bool) {
	if rows := s.rows(lostKind); rows.Len() > 0 {
		_, lost = rows.Get(lostID(key))
	}
	return lost
}

// recovering reports whether a recovery has left anything to redo, or any entry lost.
func (s *Snapshot) recovering() bool { return s.rows(lostKind).Len() > 0 || s.rows(redoKind).Len() > 0 }

// Mend ends any loss of an entry. So does its deletion.
func (k Kind[T]) Mend(tx *Tx, id string) { tx.mend(k.key(id)) }

func (tx *Tx) mend(key string) {
	if tx.snapshot.isLost(key) {
		part := tx.part()
		part.Delete = append(part.Delete, lostKind+"/"+lostID(key))
	}
}

// Lost describes the regions and the other entries that are out of date, each with its cure.
func (s *Snapshot) Lost() (regions, others []string) {
	for id, loss := range lostEntries.All(s, "") {
		if strings.HasPrefix(id, Regions.key("")) || strings.HasPrefix(id, zoneLayers.key("")) {
			regions = append(regions, *loss)
		} else {
			others = append(others, *loss)
		}
	}
	return firstFew(regions), firstFew(others)
}

func firstFew(losses []string) []string {
	slices.Sort(losses)
	if more := len(losses) - mostNamed; more > 0 {
		return append(losses[:mostNamed], fmt.Sprintf("and %d more", more))
	}
	return losses
}
