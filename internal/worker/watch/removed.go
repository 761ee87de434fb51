package watch

// A removed server's memory is kept in case its name is enrolled again: for good if it holds evidence against the server,
// and otherwise for a day. It has no name, so a timeline finds that from the version that was removed.

import (
	"cmp"
	"context"
	"net/netip"
	"slices"

	"regioncheck/api"
)

const (
	// removedKeptMs is how long a memory that holds no evidence is kept.
	removedKeptMs = dayMs
	// mostMemories bounds the memories of a tenant that keeps removing servers and adding others.
	mostMemories = 2 * api.MaxServers
	// mostRecalls is how many reads find the removed versions.
	mostRecalls = 32
)

// remove drops what tells where the server was, since an erasure leaves its memory until the day ends.
func (m *memory) remove(atMs int64) {
	m.RemovedMs, m.Address, m.Place, m.Site, m.Left = atMs, netip.Addr{}, sighting{}, nil, nil
}

// awaitsReturn reports whether the memory is a removed server's that is still kept.
func (m *memory) awaitsReturn(nowMs int64) bool {
	return m.RemovedMs != 0 && (nowMs-m.RemovedMs <= removedKeptMs || m.accuses())
}

// accuses reports whether the memory holds anything against its server but silence.
func (m *memory) accuses() bool {
	return slices.ContainsFunc(m.proofs(), func(ms *int64) bool { return *ms != 0 }) || m.ConfirmedAway ||
		m.NoData+m.Unanchored+m.Slots.Points+len(m.Slots.Former) > 0 || m.Doubted > 0 && suspicion(m.Recent[0], m.usual(m.Peers)) != ""
}

// skipAbsence moves the proofs against a server on by the time for which it was removed, so that none lapses meanwhile.
func (m *memory) skipAbsence(awayMs, nowMs int64) {
	for _, ms := range append(m.proofs(), &m.LongerUntilMs) {
		if *ms != 0 && awayMs > 0 {
			*ms = min(*ms+awayMs, max(*ms, nowMs))
		}
	}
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
		case m.accuses():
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
