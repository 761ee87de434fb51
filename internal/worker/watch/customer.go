package watch

// This file has what one of a tenant's customers is shown: the servers that have its label, for the time in which they had it.

import (
	"context"
	"slices"
	"strings"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
)

// labelled returns the places of a site's servers, by label.
func (at *site) labelled() map[string][]int32 {
	at.indexing.Do(func() {
		at.byLabel = map[string][]int32{}
		for i, s := range at.servers {
			for _, label := range s.Labels {
				at.byLabel[label] = append(at.byLabel[label], int32(i))
			}
		}
	})
	return at.byLabel
}

// heldTo returns the census that a tenant would have with only a label's servers, each with no other label. It leaves out any that
// have lost the label by the snapshot.
func (c *census) heldTo(label string, snapshot *catalog.Snapshot) *census {
	own, standings := map[string]*server{}, map[string]counted{}
	for i, at := range c.sites {
		for _, place := range at.labelled()[label] {
			each := c.bySite[i][place]
			if now, enrolled := servers.Get(snapshot, scoped(c.summary.Tenant, each.Name)); enrolled && now.hasLabel(label) {
				each.server = new(*each.server)
				each.Labels = []string{label}
				own[each.Name], standings[each.Name] = each.server, each
			}
		}
	}
	held := &census{size: len(own), calendar: c.calendar, summary: api.FleetStatus{Tenant: c.summary.Tenant, Label: label, At: c.summary.At, Tally: newTally()}}
	regions := map[string]bool{"": true}
	for _, at := range sitesOf(own) {
		here := make([]counted, len(at.servers))
		for i, s := range at.servers {
			here[i] = standings[s.Name]
		}
		held.add(at, here)
		regions[at.region] = true
	}
	held.summary.Outages = slices.DeleteFunc(slices.Clone(c.summary.Outages), func(o api.Outage) bool { return !regions[o.Region] })
	return held
}

// censusFor is censusOf for a label, or with none for all servers.
func (s *Service) censusFor(ctx context.Context, tenant, label string) (*census, error) {
	taken, err := s.censusOf(ctx, tenant)
	if err != nil || label == "" {
		return taken, err
	}
	snapshot, err := s.Catalog.Sync(ctx)
	if err != nil {
		return nil, err
	}
	return taken.heldTo(label, snapshot), nil
}

// spans reports whether a verdict of the enrolment was saved in this version's time. Its last version also has those that come late.
func (s *server) spans(seq uint64) bool {
	return seq > s.Began.Seq && (s.Ended.Number == 0 || seq <= s.Ended.Seq || s.UntilMs != 0)
}

// checksOf returns the subject of a verdict, and a test of whether a version's checks include it. A redacted one is nobody's.
func checksOf(saved ledger.Saved) (subject string, isOf func(*server) bool, _ error) {
	if verdict.Redacted(saved) != nil {
		return "", func(*server) bool { return false }, nil
	}
	rec, err := verdict.Decode(saved)
	if err != nil {
		return "", nil, err
	}
	subject, asked := rec.Challenge.Subject, strings.TrimSuffix(rec.Challenge.Context, followUpSuffix)
	return subject, func(s *server) bool { return s.spans(saved.Seq) && s.Name == subject && s.context() == asked }, nil
}

// HasLabel reports whether a verdict is of a server that had a label then.
func (s *Service) HasLabel(ctx context.Context, saved ledger.Saved, label string) (has bool, _ error) {
	subject, isOf, err := checksOf(saved)
	if err != nil || subject == "" {
		return false, err
	}
	snapshot, err := s.syncWhole(ctx, saved.Tenant)
	if err != nil {
		return false, err
	}
	if current, enrolled := servers.Get(snapshot, scoped(saved.Tenant, subject)); enrolled && isOf(current) {
		return current.hasLabel(label), nil
	}
	if err := s.index(ctx, saved.Tenant); err != nil {
		return false, err
	}
	err = formerByName.Each(ctx, s.Catalog, saved.Tenant, entry.SubjectHash(saved.Tenant, subject), func(_ string, former *server) {
		has = has || isOf(former) && former.hasLabel(label)
	})
	return has, err
}

// Labelled returns the names of the servers that have had a label since a date, and HasLabel for the verdicts saved from then until the call.
func (s *Service) Labelled(ctx context.Context, tenant, label string, fromMs int64) (names []string, keeps func(ledger.Saved) (bool, error), _ error) {
	snapshot, err := s.syncWhole(ctx, tenant)
	if err != nil {
		return nil, nil, err
	}
	byName := map[string][]*server{}
	visit := func(_ string, version *server) {
		if !version.hasLabel(label) {
			return
		}
		if byName[version.Name] == nil {
			names = append(names, version.Name)
		}
		kept := *version
		kept.Labels = nil // They may be thousands.
		byName[version.Name] = append(byName[version.Name], &kept)
	}
	for id, current := range servers.All(snapshot, scoped(tenant, "")) {
		visit(id, current)
	}
	sinceMs := calendarOf(snapshot.Timeline()).steadyRange(fromMs).FromMs - lateMs - clockSlack.Milliseconds()
	keeps = func(saved ledger.Saved) (bool, error) {
		subject, isOf, err := checksOf(saved)
		return slices.ContainsFunc(byName[subject], isOf), err
	}
	err = s.eachFormer(ctx, tenant, sinceMs, visit)
	return names, keeps, err
}

// mayCite reports whether whoever gets the statement can read a verdict of an enrolment. A verdict that was saved along with
// an edit can be counted on one side of it, and be read on the other.
func (t *total) mayCite(stamp string, seq uint64) bool {
	return !t.held || slices.ContainsFunc(t.histories[stamp].parts, func(p *part) bool { return p.of != nil && p.of.spans(seq) })
}

// ownChanges is changes for a customer with a label, to whom other labels' comings and goings are no edit. It reports whether one is left.
func ownChanges(old, next *server, label string) (names []string, shown bool) {
	names = changes(old, next)
	if label == "" || !slices.Contains(names, editLabels) || old.hasLabel(label) != next.hasLabel(label) {
		return names, true
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == editLabels })
	return names, len(names) > 0
}
