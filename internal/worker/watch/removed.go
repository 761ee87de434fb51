package watch

// A removed server's memory is kept in case its name is enrolled again: for good if it holds evidence against the server,
// and otherwise for a day. It has no name, so a timeline finds that from the version that was removed.

import (
	"cmp"
	"context"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/worker/watch/compact"
	"regioncheck/internal/worker/watch/state"
)

const (
	// removedKeptMs is how long a memory that holds no evidence is kept.
	removedKeptMs = dayMs
	// mostMemories bounds the memories of a tenant that keeps removing servers and adding others. A large one may have twice its servers.
	mostMemories = 2 * api.LargeFleet
	// mostRecalls is how many reads find the removed versions.
	mostRecalls = 32
)

// awaitsReturn reports whether a memory is a removed server's that is still kept.
func awaitsReturn(m *state.Server, nowMs int64) bool {
	return m.RemovedMs != 0 && (nowMs-m.RemovedMs <= removedKeptMs || m.Accused())
}

// makeRoom keeps the memories to a number. Those without evidence go first, and then those that were removed first.
func (p *progress) makeRoom(most int) {
	if p.Memories.Len() <= most {
		return
	}
	type removal struct {
		stamp string
		atMs  int64
	}
	var clean, accused []removal
	var m state.Server
	for stamp, glance := range p.glances() {
		if glance.RemovedMs == 0 {
			continue
		}
		if compact.MustDecode(p.Memories.Record(stamp), &m); m.Accused() {
			accused = append(accused, removal{stamp, m.RemovedMs})
		} else {
			clean = append(clean, removal{stamp, m.RemovedMs})
		}
	}
	for _, some := range [][]removal{clean, accused} {
		slices.SortFunc(some, func(a, b removal) int { return cmp.Or(cmp.Compare(a.atMs, b.atMs), cmp.Compare(a.stamp, b.stamp)) })
		for _, each := range some[:min(len(some), p.Memories.Len()-most)] {
			p.Memories.Delete(each.stamp)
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
			p.Memories.Delete(former.Stamp)
		}
	})
}

// eachRemoved visits the last version of each removed server that the progress remembers, among others.
func (s *Service) eachRemoved(ctx context.Context, tenant string, p *progress, visit func(string, *server)) error {
	var times []int64
	for _, m := range p.glances() {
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
