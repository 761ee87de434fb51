package watch

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
)

// lastEdits has each tenant's latest mark.
var lastEdits = catalog.NewKind[mark]("fleetedit")

// mark places an edit of a tenant's servers in its history. 0.2.0 made none.
type mark struct {
	Number uint64 `json:"number"`
	// The edit comes after the verdict Seq. AtMs is never before the last edit's, whatever the clocks did.
	Seq  uint64 `json:"seq"`
	AtMs int64  `json:"at_ms"`
}

// edit ends some versions of servers, and begins others.
type edit struct {
	mark
	ended, begun []*server
}

// timeline is a tenant's servers as they were at some progress, and what became of them since.
type timeline struct {
	// enrolments are by stamp. They include those that 0.2.0 ended after the progress was settled.
	enrolments map[string]*server
	edits      []*edit
	// compareEveryMs is how often the accounts take in what servers show of one another. A status does so at once.
	compareEveryMs int64
}

// timelineOf reads the versions of servers that come after some progress, up to a snapshot.
func (s *Service) timelineOf(ctx context.Context, snapshot *catalog.Snapshot, tenant string, p *progress) (*timeline, error) {
	t, edits, last := &timeline{enrolments: map[string]*server{}}, map[uint64]*edit{}, lastEdit(snapshot, tenant)
	at := func(m mark) *edit {
		if edits[m.Number] == nil {
			edits[m.Number] = &edit{mark: m}
		}
		return edits[m.Number]
	}
	keep := func(v *server) {
		if v.Began.Number > p.Edit.Number {
			at(v.Began).begun = append(at(v.Began).begun, v)
		} else {
			t.enrolments[v.Stamp] = v
		}
	}
	for _, current := range servers.All(snapshot, scoped(tenant, "")) {
		keep(current)
	}
	sinceMs := p.Edit.AtMs
	if last.Number == 0 && p.Seq != 0 {
		sinceMs = p.SettledMs
	}
	err := s.eachFormer(ctx, tenant, sinceMs, func(_ string, former *server) {
		switch number := former.Ended.Number; {
		case former.ErasedAs != "":
		case number == 0 && former.UntilMs > p.SettledMs:
			keep(former)
		case number > p.Edit.Number && number <= last.Number: // The snapshot still has one that ended later.
			keep(former)
			at(former.Ended).ended = append(at(former.Ended).ended, former)
		}
	})
	t.edits = slices.SortedFunc(maps.Values(edits), func(a, b *edit) int { return cmp.Compare(a.Number, b.Number) })
	t.pace()
	return t, err
}

func lastEdit(snapshot *catalog.Snapshot, tenant string) mark {
	last, _ := lastEdits.Get(snapshot, tenant)
	return *cmp.Or(last, &mark{})
}

func (t *timeline) pace() {
	const quickest = 15 * time.Second
	shortest := api.DefaultInterval
	for _, s := range t.enrolments {
		shortest = min(shortest, s.Interval())
	}
	t.compareEveryMs = max(shortest, quickest).Milliseconds()
}

// firstMs is when the first of its servers was enrolled, unless that is after nowMs.
func (t *timeline) firstMs(nowMs int64) int64 {
	if len(t.edits) > 0 {
		nowMs = min(nowMs, t.edits[0].AtMs)
	}
	for _, s := range t.enrolments {
		nowMs = min(nowMs, s.SinceMs)
	}
	return nowMs
}

// applyEdit takes in the next edit, which must be of Today. The time before it is settled under the versions that it ends.
func (f *fold) applyEdit() {
	e := f.edits[0]
	if f.advance(e.AtMs); f.Edit.Number == 0 {
		f.settleAll(f.LatestMs) // which is the end of those that 0.2.0 ended
	}
	f.edits, f.Edit = f.edits[1:], e.mark
	for _, old := range e.ended {
		m, _ := f.settle(old, f.LatestMs)
		m.IntervalMs = m.intervalMs(old)
		m.ConfirmedEveryMs = cmp.Or(m.ConfirmedEveryMs, m.IntervalMs)
		if delete(f.enrolments, old.Stamp); old.UntilMs != 0 {
			delete(f.Memories, old.Stamp)
		}
	}
	for _, next := range e.begun {
		f.enrolments[next.Stamp] = next
		if m := f.Memories[next.Stamp]; m == nil {
			f.Memories[next.Stamp] = &memory{SettledMs: f.LatestMs}
		} else if !m.silent(next, f.outages.in(next.Region), f.LatestMs) { // A longer interval ends no silence.
			m.IntervalMs = max(m.IntervalMs, next.Interval().Milliseconds())
		}
	}
	f.pace()
}
