package watch

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/worker/removal"
)

// lateMs is for how long after its mark, or its last part, an edit may be followed by verdicts that were asked for before it was saved.
const lateMs = int64(5 * time.Minute / time.Millisecond)

// lastEdits has each tenant's latest mark.
var lastEdits = catalog.NewKind[mark]("fleetedit").Unlisted()

// mark says where an edit of a tenant's servers lies among its other edits and its verdicts. Edits by 0.2.0 have none.
//
// It is taken before the edit is saved. If a progress that is stored meanwhile has passed it, the edit comes right after
// that progress. A follower that has passed it in memory goes back.
type mark struct {
	Number uint64 `json:"number"`
	// The edit comes after the verdict Seq. AtMs is steady time, and never before the last edit's.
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
	// ended has the last version of each enrolment that ended within lateMs, by stamp.
	ended map[string]*server
	// latest has the last version of each name that is enrolled, or was removed and may still have a memory.
	latest map[string]*server
	// edits go up to last. continues says that the ledger has the progress's own last edit, which a restore may have lost.
	edits     []*edit
	last      mark
	continues bool
	// savings are those of the long lists that may bear on what comes after the progress, by number.
	savings map[uint64]saving
	// borders are by region.
	borders map[string]borders
	// compareEveryMs is how often the accounts take in what servers show of one another. A status does so at once.
	compareEveryMs int64
	// sites has the enrolments in order, if a census has been taken since the last edit.
	sites []*site
}

// timelineOf reads the versions of servers and borders that come after some progress, up to a snapshot.
// It takes a list that is half saved as it will be.
func (s *Service) timelineOf(ctx context.Context, snapshot *catalog.Snapshot, tenant string, p *progress, nowMs int64) (*timeline, error) {
	size := servers.Count(snapshot, scoped(tenant, ""))
	t := &timeline{
		enrolments: make(map[string]*server, size), ended: map[string]*server{}, latest: make(map[string]*server, size), borders: map[string]borders{},
		last: lastEdit(snapshot, tenant),
	}
	rest, err := s.unsavedIn(ctx, snapshot, tenant)
	if err != nil {
		return nil, err
	}
	t.savings, err = s.savingsSince(ctx, snapshot, tenant, p.SettledMs-lateMs)
	if err != nil {
		return nil, err
	}
	t.continues = p.Edit == t.last || p.Edit.Number == 0
	edits := map[uint64]*edit{}
	at := func(m mark) *edit {
		if edits[m.Number] == nil {
			edits[m.Number] = &edit{mark: m}
		}
		return edits[m.Number]
	}
	keep := func(v *server) {
		if t.borders[v.Region] = (borders{}); v.Began.Number > p.Edit.Number {
			at(v.Began).begun = append(at(v.Began).begun, v)
		} else if t.enrolments[v.Stamp] = v; v.unmarkedEndMs() == never {
			t.latest[v.Name] = v
		}
	}
	// A recovery has already redacted the verdicts of such a server, so its time would count as silence.
	erasing := removal.ErasingAgain(snapshot, tenant)
	takeCurrent := func(current *server) {
		t.continues = t.continues || current.Began == p.Edit
		if !erasing(current.Name, current.keySince()) {
			keep(current)
		}
	}
	takeFormer := func(former *server) {
		t.continues = t.continues || former.Began == p.Edit || former.Ended == p.Edit
		switch number := former.Ended.Number; {
		case former.ErasedAs != "", erasing(former.Name, former.keySince()):
		case number == 0 && former.UntilMs > p.SettledMs:
			keep(former)
		case number > p.Edit.Number && number <= t.last.Number: // The snapshot still has one that ended later.
			keep(former)
			at(former.Ended).ended = append(at(former.Ended).ended, former)
		case number <= p.Edit.Number && former.UntilMs != 0:
			t.recall(former, p)
		}
	}
	rest.layOver(snapshot, tenant, takeCurrent, takeFormer)
	err = s.eachFormer(ctx, tenant, t.formerSinceMs(p), func(_ string, former *server) {
		if _, taken := rest.next[former.Name]; !taken || former.Ended != rest.Mark { // Parts are saved during this read too.
			takeFormer(former)
		}
	})
	if err != nil {
		return nil, err
	}
	t.edits = slices.SortedFunc(maps.Values(edits), func(a, b *edit) int { return cmp.Compare(a.Number, b.Number) })
	if err := s.recallRemoved(ctx, tenant, t, p); err != nil {
		return nil, err
	}
	t.pace()
	for region := range t.borders {
		if t.borders[region], err = s.bordersOf(ctx, snapshot, tenant, region, cmp.Or(p.SettledMs, t.firstMs(nowMs)), max(nowMs, p.LatestMs)); err != nil {
			return nil, err
		}
	}
	return t, nil
}

// formerSinceMs is when the earliest version ended that a timeline needs.
func (t *timeline) formerSinceMs(p *progress) int64 {
	sinceMs := min(p.Edit.AtMs, p.LatestMs-lateMs)
	if t.last.Number == 0 && p.Seq != 0 {
		sinceMs = p.SettledMs
	}
	for _, list := range t.savings {
		sinceMs = min(sinceMs, list.Edit.AtMs)
	}
	return sinceMs
}

// recall keeps the last version of an enrolment that the progress has seen end, if anything may yet need it.
func (t *timeline) recall(former *server, p *progress) {
	if t.endedLately(former, p.LatestMs) {
		t.ended[former.Stamp] = former
	}
	known := t.latest[former.Name]
	if p.Memories.Has(former.Stamp) && (known == nil || known.UntilMs != 0 && known.Ended.Number < former.Ended.Number) {
		t.latest[former.Name] = former
	}
}

func (t *timeline) endedLately(s *server, nowMs int64) bool {
	return s.Ended.Number != 0 && nowMs <= max(s.Ended.AtMs, t.savings[s.Ended.Number].ToMs)+lateMs
}

func lastEdit(snapshot *catalog.Snapshot, tenant string) mark {
	last, _ := lastEdits.Get(snapshot, tenant)
	return *cmp.Or(last, &mark{})
}

func setsPace(s *server) bool { return s.Interval() < api.DefaultInterval }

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
