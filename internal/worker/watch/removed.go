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
	// mostMemories is how many a tenant can have before those without evidence are dropped. A large one may have twice its servers.
	mostMemories = 2 * api.LargeFleet
	// mostRemembered bounds the removed servers with evidence. Those without are never so many.
	mostRemembered = api.MaxServers
	// mostRecalls is how many reads find the removed versions.
	mostRecalls = 32
)

// awaitsReturn reports whether a memory is a removed server's that is still kept.
func awaitsReturn(m *state.Server, nowMs int64) bool {
	return m.RemovedMs != 0 && (nowMs-m.RemovedMs <= removedKeptMs || m.Accused())
}

// makeRoom drops memories without evidence, the first removed first, until there are no more than so many. It keeps
// those of the enrolments that have ended lately, since a verdict may yet bring evidence.
func (p *progress) makeRoom(most int, ended map[string]*server) {
	if p.Memories.Len() <= most {
		return
	}
	type removal struct {
		stamp string
		atMs  int64
	}
	var clean []removal
	var m state.Server
	for stamp, glance := range p.glances() {
		if glance.RemovedMs == 0 || ended[stamp] != nil {
			continue
		}
		if compact.MustDecode(p.Memories.Record(stamp), &m); !m.Accused() {
			clean = append(clean, removal{stamp, m.RemovedMs})
		}
	}
	slices.SortFunc(clean, func(a, b removal) int { return cmp.Or(cmp.Compare(a.atMs, b.atMs), cmp.Compare(a.stamp, b.stamp)) })
	for _, each := range clean[:min(len(clean), p.Memories.Len()-most)] {
		p.Memories.Delete(each.stamp)
	}
}

// checkRemembered refuses to add servers while too many removed ones are remembered, since evidence is never dropped.
func (c *change) checkRemembered() error {
	removed := sealOf(c.Snapshot(), c.tenant).Removed
	if removed <= mostRemembered || c.count <= servers.Count(c.Snapshot(), scoped(c.tenant, "")) {
		return nil
	}
	return api.Refuse(api.CodeConflict, "the service keeps evidence against %d removed servers, and adds no server while there are over %d: erase some, which takes effect at midnight UTC",
		removed, mostRemembered)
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
