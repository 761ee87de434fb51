package watch

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"math"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/worker/watch/state"
)

var markedChecks = version.Since(version.V5, "the border of a server's check that proved nothing")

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

// describeBorders says whose each of a statement's borders is, and where it lies. A tenant can give its own any name.
// The statement's times must still be steady.
func (s *Service) describeBorders(ctx context.Context, snapshot *catalog.Snapshot, statement *api.Statement) error {
	histories := map[string][]catalog.RegionVersion{}
	for i := range statement.Borders {
		use := &statement.Borders[i]
		own, shared := catalog.RegionID(statement.Tenant, use.Region), catalog.RegionID("", use.Region)
		for _, id := range [...]string{own, shared} {
			if _, known := histories[id]; known {
				continue
			}
			found, err := s.Catalog.Histories(ctx, snapshot, id)
			if err != nil {
				return err
			}
			histories[id] = found[id]
		}
		isUsed := func(v catalog.RegionVersion) bool { return v.Hash == use.Hash }
		use.Owner = api.TenantsBorder
		if slices.ContainsFunc(histories[shared], isUsed) && !wasInForce(histories[own], use) {
			use.Owner = api.SharedBorder
		}
		drawn, err := s.regionOf(ctx, statement.Tenant, use.Hash)
		if err != nil {
			return err
		}
		if drawn != nil {
			use.Within = &api.Circle{Centre: api.Point(drawn.Centre()), RadiusKm: math.Ceil(drawn.ReachKm())}
		}
	}
	return nil
}

// wasInForce reports whether a region had a border at any time from its first use to its last. A version ends with the next, or
// with the region's removal.
func wasInForce(history []catalog.RegionVersion, use *api.BorderUse) bool {
	for i, v := range history {
		endedMs := never
		switch {
		case !v.Removed.IsZero():
			endedMs = v.Removed.UnixMilli() - v.RemovedAhead
		case i+1 < len(history):
			endedMs = history[i+1].Created.UnixMilli() - history[i+1].CreatedAhead
		}
		if v.Hash == use.Hash && v.Created.UnixMilli()-v.CreatedAhead <= use.To.UnixMilli() && endedMs >= use.From.UnixMilli() {
			return true
		}
	}
	return false
}

// regionOf returns a version of a region, or nil if a recovery has lost it.
func (s *Service) regionOf(ctx context.Context, tenant, hash string) (*region.Region, error) {
	shape, err := s.Catalog.Shape(ctx, tenant, hash)
	if problem, refused := errors.AsType[*api.Problem](err); refused && problem.Code == api.CodeNotFound {
		return nil, nil //nolint:nilnil // Waiting would not bring it back.
	} else if err != nil {
		return nil, err
	}
	return shape.Region, nil
}
