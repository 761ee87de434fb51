package watch

// Former versions are kept in the order of their ends, so any number of others can lie between those that a statement or a
// page of the feed needs. A search that runs out of time remembers the long runs that had none, and its repeat passes over them.

import (
	"context"
	"hash/maphash"
	"slices"
	"strings"

	"regioncheck/internal/ledger"
)

// barrenRun is the shortest run that is remembered.
const barrenRun = 100

// A versionSearch has the sum of the hashes of the versions that it is for.
type versionSearch struct {
	tenant string
	fromMs int64
	wanted uint64
}

// An idRange is from one id to just before another.
type idRange struct{ from, to string }

// idRangeBytes is the most that one takes.
const idRangeBytes = 320

// findFormer fills in the versions that a map lacks. Most were in force at a steady time or later.
func (s *Service) findFormer(ctx context.Context, tenant string, fromMs int64, versions map[string]*server) error {
	key := versionSearch{tenant: tenant, fromMs: fromMs}
	search := &formerSearch{Service: s, versions: versions, settled: formerID(tenant, s.formerSettledMs(tenant), "")}
	for version, found := range versions {
		if found == nil {
			key.wanted += maphash.String(stampSeed, version)
			search.left++
		}
	}
	if err := s.migrateFormer(ctx, tenant); err != nil {
		return err
	}
	search.barren, _ = s.barren.Take(key)
	since := formerID(tenant, max(0, fromMs-clockSlack.Milliseconds()), "")
	err := search.through(ctx, idRange{since, scoped(tenant, ledger.LastKey)})
	if err == nil { // If verdicts expired uncounted, or clocks were ahead before version 2, a version is counted for longer than its end is dated.
		err = search.through(ctx, idRange{formerID(tenant, 0, ""), since})
	}
	if err != nil && len(search.barren) > 0 {
		s.barren.Put(key, search.barren, len(search.barren)*idRangeBytes)
	}
	return err
}

type formerSearch struct {
	*Service
	versions map[string]*server
	left     int
	barren   []idRange
	// No version is added before the id settled.
	settled string
}

// through reads a range, but for its barren runs.
func (f *formerSearch) through(ctx context.Context, ids idRange) error {
	for _, run := range slices.SortedFunc(slices.Values(f.barren), func(a, b idRange) int { return strings.Compare(a.from, b.from) }) {
		if run.from < ids.from || run.to > ids.to {
			continue
		}
		if err := f.read(ctx, idRange{ids.from, run.from}); err != nil {
			return err
		}
		ids.from = run.to
	}
	return f.read(ctx, ids)
}

func (f *formerSearch) read(ctx context.Context, ids idRange) error {
	if f.left == 0 || ids.from >= ids.to {
		return nil
	}
	run, length := idRange{from: ids.from}, 0
	endRun := func() {
		if length >= barrenRun {
			f.barren = append(f.barren, run)
		}
	}
	defer endRun()
	return formerServers.While(ctx, f.Catalog, ids.from, ids.to, func(id string, each *server) bool {
		if known, wanted := f.versions[each.version()]; wanted && known == nil {
			f.versions[each.version()] = each
			f.left--
			endRun()
			run, length = idRange{from: id + "\x00"}, 0
		} else if id < f.settled {
			run.to = id + "\x00"
			length++
		}
		return f.left > 0
	})
}
