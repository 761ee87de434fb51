package watch

// A removed server's memory is kept in case its name is enrolled again: for good if it holds evidence against the server,
// and otherwise for a day. It has no name, so a timeline finds that from the version that was removed.

import (
	"cmp"
	"context"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/worker/watch/state"
)

const (
	// removedKeptMs is how long a memory that holds no evidence is kept.
	removedKeptMs = dayMs
	// mostMemories bounds the memories of a tenant that keeps removing servers and adding others.
	mostMemories = 2 * api.MaxServers
	// mostRecalls is how many reads find the removed versions.
	mostRecalls = 32
)

// awaitsReturn reports whether a memory is a removed server's that is still kept.
func awaitsReturn(m *state.Server, nowMs int64) bool {
	return m.RemovedMs != 0 && (nowMs-m.RemovedMs <= removedKeptMs || m.Accused())
}

// makeRoom keeps the memories to a number. Those without evidence go first, and then those that were removed first.
func (p *progress) makeRoom(most int) {
	if len(p.Memories) <= most {
		return
	}
	var clean, accused []string
	for stamp, m := range p.Memories {
		switch {
		case m.RemovedMs == 0:
		case m.Accused():
			accused = append(accused, stamp)
		default:
			clean = append(clean, stamp)
		}
	}
	for _, stamps := range [][]string{clean, accused} {
		slices.SortFunc(stamps, func(a, b string) int {
			return cmp.Or(cmp.Compare(p.Memories[a].RemovedMs, p.Memories[b].RemovedMs), cmp.Compare(a, b))
		})
		for _, stamp := range stamps[:min(len(stamps), len(p.Memories)-most)] {
			delete(p.Memories, stamp)
		}
	}
}

// recallRemoved finds the removed servers that the progress remembers, if one of the timeline's edits may bring one back.
func (s *Service) recallRemoved(ctx context.Context, tenant string, t *timeline, p *progress) error {
	isNew := func(v *server) bool { return t.latest[v.Name] == nil }
	if !slices.ContainsFunc(t.edits, func(e *edit) bool { return slices.ContainsFunc(e.begun, isNew) }) {
		return nil
	}
	return s.eachRemoved(ctx, tenant, p, func(_ string, former *server) {
		if former.ErasedAs == "" && former.UntilMs != 0 && former.Ended.Number <= p.Edit.Number {
			t.recall(former, p)
		}
	})
}

// dropErased drops the memories of the servers that have been erased.
func (s *Service) dropErased(ctx context.Context, tenant string, p *progress) error {
	return s.eachRemoved(ctx, tenant, p, func(_ string, former *server) {
		if former.ErasedAs != "" {
			delete(p.Memories, former.Stamp)
		}
	})
}

// eachRemoved visits the last version of each removed server that the progress remembers, among others.
func (s *Service) eachRemoved(ctx context.Context, tenant string, p *progress, visit func(string, *server)) error {
	var times []int64
	for _, m := range p.Memories {
		if m.RemovedMs != 0 {
			times = append(times, m.RemovedMs)
		}
	}
	slices.Sort(times)
	times = slices.Compact(times)
	for some := range slices.Chunk(times, len(times)/mostRecalls+1) {
		if err := formerServers.Each(ctx, s.Catalog, formerID(tenant, some[0], ""), formerID(tenant, some[len(some)-1]+1, ""), visit); err != nil {
			return err
		}
	}
	return nil
}
