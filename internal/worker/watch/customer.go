package watch

// This file has what one of a tenant's customers is shown: the servers that have its label, for the time in which they had it.

import (
	"context"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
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

// mayCite reports whether whoever gets the statement can read a verdict of an enrolment. A verdict that was saved along with
// an edit can be counted on one side of it, and be read on the other.
func (t *total) mayCite(stamp string, seq uint64) bool {
	return !t.held || slices.ContainsFunc(t.histories[stamp].parts, func(p *part) bool { return p.of != nil && p.of.tenure().spans(seq) })
}

// ownChanges is changes for a statement with a label, to which other labels' comings and goings are no edit. It reports whether one is left.
// An erasure takes a version's labels away, so an edit of an erased server is left only if what remains of it shows a change.
func ownChanges(old, next *server, label string) (names []string, shown bool) {
	if label != "" && old != nil && next != nil && next.ErasedAs != "" {
		return nil, old.Ended != next.Began || old.Stamp != next.Stamp || old.IntervalSeconds != next.IntervalSeconds || old.DataSinceMs != next.DataSinceMs
	}
	names = changes(old, next)
	if label == "" || !slices.Contains(names, editLabels) || old.hasLabel(label) != next.hasLabel(label) {
		return names, true
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == editLabels })
	return names, len(names) > 0
}
