package watch

import (
	"cmp"
	"context"
	"encoding/hex"
	"slices"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/worker/watch/state"
)

// border is the version of a region that was in force from some time.
type border struct {
	state.Border
	fromMs int64
}

// borders are those of one region in order, as of a revision of it. There is at least one.
type borders struct {
	all      []border
	revision uint64
}

// since begins with the one that was in force at a time.
func (b borders) since(ms int64) []border {
	later, _ := slices.BinarySearchFunc(b.all[1:], ms+1, func(each border, ms int64) int { return cmp.Compare(each.fromMs, ms) })
	return b.all[later:]
}

func (s *Service) bordersOf(ctx context.Context, snapshot *catalog.Snapshot, tenant, region string, sinceMs, nowMs int64) (borders, error) {
	history, err := s.Catalog.Borders(ctx, snapshot, tenant, region, instant(sinceMs))
	found := borders{revision: catalog.BorderRevision(snapshot, tenant, region)}
	for _, each := range history {
		next := border{fromMs: each.From.UnixMilli()}
		_, _ = hex.Decode(next.Hash[:], []byte(each.Hash))
		_, _ = hex.Decode(next.Undated[:], []byte(each.Undated))
		if next.fromMs > nowMs+clockSlack.Milliseconds() { // Wrong clocks dated it before version 2, and it is in force already.
			found.all = nil
		}
		found.all = append(found.all, next)
	}
	return found, err
}

// redrawn reports whether any of the timeline's regions has another border in the snapshot.
func (t *timeline) redrawn(snapshot *catalog.Snapshot, tenant string) bool {
	for region, known := range t.borders {
		if known.revision != catalog.BorderRevision(snapshot, tenant, region) {
			return true
		}
	}
	return false
}
