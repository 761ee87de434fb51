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

// mark says where an edit of a tenant's servers lies among its other edits and its verdicts. Edits by 0.2.0 have none.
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

// timeline holds a tenant's servers as they were when some progress was reached, and the edits since then.
type timeline struct {
	// enrolments are by stamp. They include those that 0.2.0 ended after the progress was settled.
	enrolments map[string]*server
	edits      []*edit
	// previous has the last version of each name that was removed and may still have a memory.
	previous map[string]*server
	// compareEveryMs is how often the accounts take in what servers show of one another. A status does so at once.
	compareEveryMs int64
}

// timelineOf reads the versions of servers that come after some progress, up to a snapshot.
func (s *Service) timelineOf(ctx context.Context, snapshot *catalog.Snapshot, tenant string, p *progress) (*timeline, error) {
	t := &timeline{enrolments: map[string]*server{}, previous: map[string]*server{}}
	edits, last := map[uint64]*edit{}, lastEdit(snapshot, tenant)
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
	for _, m := range p.Memories {
		if m.RemovedMs != 0 && last.Number > p.Edit.Number { // One of the new edits may enrol its name again.
			sinceMs = min(sinceMs, m.RemovedMs)
		}
	}
	err := s.eachFormer(ctx, tenant, sinceMs, func(_ string, former *server) {
		switch number := former.Ended.Number; {
		case former.ErasedAs != "":
		case number == 0 && former.UntilMs > p.SettledMs:
			keep(former)
		case number > p.Edit.Number && number <= last.Number: // The snapshot still has one that ended later.
			keep(former)
			at(former.Ended).ended = append(at(former.Ended).ended, former)
		case number <= p.Edit.Number && former.UntilMs != 0 && p.Memories[former.Stamp] != nil:
			if known := t.previous[former.Name]; known == nil || known.Ended.Number < number {
				t.previous[former.Name] = former
			}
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
		f.settleAll(f.LatestMs) // This ends the enrolments that 0.2.0 ended.
	}
	f.edits, f.Edit = f.edits[1:], e.mark
	begun := make(map[string]*server, len(e.begun))
	for _, next := range e.begun {
		begun[next.Name] = next
	}
	for _, old := range e.ended {
		f.end(old, begun[old.Name])
	}
	for _, next := range e.begun {
		f.begin(next)
	}
	f.pace()
}

// end settles a version that the current edit replaces with next, or removes if next is nil.
func (f *fold) end(old, next *server) {
	m, a := f.settle(old, f.LatestMs)
	m.IntervalMs = m.intervalMs(old)
	m.ConfirmedEveryMs = cmp.Or(m.ConfirmedEveryMs, m.IntervalMs)
	if !sameSlots(old, next) {
		a.Slots = a.Slots.plus(m.Slots.stop(old, f.LatestMs, f.outages.in(old.Region)))
	}
	delete(f.enrolments, old.Stamp)
	f.previous[old.Name] = old
	if next != nil {
		return
	}
	if m.remove(f.Edit.AtMs); len(f.Memories) > mostMemories {
		delete(f.Memories, old.Stamp)
	}
}

// begin starts a version with the memory of its name's previous one, if there is any.
func (f *fold) begin(next *server) {
	f.enrolments[next.Stamp] = next
	old := cmp.Or(f.previous[next.Name], next)
	delete(f.previous, next.Name)
	m := f.Memories[old.Stamp]
	if m == nil || m.RemovedMs != 0 && !m.awaitsReturn(f.LatestMs) {
		f.Memories[next.Stamp] = &memory{SettledMs: f.LatestMs}
		return
	}
	if old.Stamp != next.Stamp {
		delete(f.Memories, old.Stamp)
		f.Memories[next.Stamp] = m
		m.reenrol(old, next, f.outages.in(old.Region), f.LatestMs)
	}
	if m.keepProofs(old, next, f.LatestMs); !sameSlots(old, next) {
		m.Slots.restart(old, next, f.LatestMs)
	}
	if !m.silent(next, f.outages.in(next.Region), f.LatestMs) { // A longer interval ends no silence.
		m.IntervalMs = max(m.IntervalMs, next.Interval().Milliseconds())
	}
}
