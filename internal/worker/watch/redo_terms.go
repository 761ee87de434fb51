package watch

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/worker/watch/excuse"
)

// A server's terms can be erased, so the lists have only their hashes, and a lost edit cannot be made again. Such a server is
// marked as lost and suspended: it keeps its record, its asks are refused, and that time is not held against it. That ends when
// its tenant repeats the edit, enrols it again or removes it. Any other edit leaves it suspended.
const editedTerms = catalog.Redo[newTerms]("serverterms")

// newTerms are those that one edit gave to servers that were enrolled already.
type newTerms struct {
	Tenant string `json:"tenant"`
	// Terms has each server's termsHash, by its hash with anyKey.
	Terms map[listedHash]listedHash `json:"terms"`
}

// suspensions are kept by tenant, stamp and start.
var suspensions = catalog.NewKind[suspension]("fleetsuspension").Unlisted()

// A suspension is of one enrolment. Until it ends it has no ToMs, and Awaits is the termsHash of the lost edit.
type suspension struct {
	Stamp  string     `json:"stamp"`
	FromMs int64      `json:"from_ms"`
	ToMs   int64      `json:"to_ms,omitzero"`
	Awaits listedHash `json:"awaits,omitzero"`
}

// lostTerms returns the termsHash of a server's last edit among those that wait to be made again, if it has other terms.
func lostTerms(snapshot *catalog.Snapshot, tenant string, s *server) (terms listedHash, lost bool) {
	for _, edit := range slices.Backward(editedTerms.Waiting(snapshot)) {
		if terms, edited := edit.Terms[hashOf(tenant, s.Name, anyKey)]; edited {
			return terms, terms != termsHash(tenant, s)
		}
	}
	return listedHash{}, false
}

// suspendOutdated suspends those servers of a lost edit that do not have their last terms.
func (s *Service) suspendOutdated(ctx context.Context, tx *catalog.Tx, edit newTerms) error {
	c, err := s.newChange(ctx, tx, edit.Tenant)
	if err != nil {
		return err
	}
	for name, each := range c.all {
		if _, edited := edit.Terms[hashOf(c.tenant, name, anyKey)]; !edited {
			continue
		}
		if terms, lost := lostTerms(tx.Snapshot(), c.tenant, each); lost {
			c.endSuspension(each)
			c.suspend(each, terms)
			servers.Lose(tx, scoped(c.tenant, name),
				"an edit of the server %s of %s, whose checks are refused: repeat it, or run 'regioncheck fleet enrol' with its present terms", name, c.tenant)
			watchers.Put(tx, c.tenant, struct{}{})
		}
	}
	return nil
}

func (c *change) suspend(s *server, awaits listedHash) {
	// The revision keeps it apart from one that ends at the same time.
	id := scoped(c.tenant, fmt.Sprintf("%s/%020d", s.Stamp, c.Snapshot().Revision()))
	suspensions.Put(c.Tx, id, suspension{Stamp: s.Stamp, FromMs: c.Mark.AtMs, Awaits: awaits})
}

// endSuspension returns the terms that the server's suspension awaited, if it had one.
func (c *change) endSuspension(s *server) (awaited listedHash, found bool) {
	for id, each := range suspensions.All(c.Snapshot(), scoped(c.tenant, s.Stamp+"/")) {
		if each.ToMs == 0 {
			suspensions.Put(c.Tx, id, suspension{Stamp: each.Stamp, FromMs: each.FromMs, ToMs: max(c.Mark.AtMs, each.FromMs)})
			return each.Awaits, true
		}
	}
	return listedHash{}, false
}

// mendLosses ends the losses that the change puts right.
func (c *change) mendLosses() {
	touched := map[string]bool{} // true if all of the server's terms were stated
	for _, each := range c.Steps {
		touched[each.Name] = false
	}
	for _, name := range c.stated {
		touched[name] = true
	}
	for name, stated := range touched {
		id := scoped(c.tenant, name)
		if !servers.IsLost(c.Snapshot(), id) {
			continue
		}
		if old, enrolled := servers.Get(c.Snapshot(), id); enrolled {
			awaited, suspended := c.endSuspension(old)
			if next := c.all[name]; suspended && next != nil && !stated && termsHash(c.tenant, next) != awaited {
				c.suspend(next, awaited)
				continue
			}
		}
		servers.Mend(c.Tx, id)
		watchers.Put(c.Tx, c.tenant, struct{}{})
	}
}

// withSuspensions adds a tenant's to its other excuses.
func withSuspensions(record excuse.Record, snapshot *catalog.Snapshot, tenant string, nowMs int64) excuse.Record {
	others := len(record.All)
	for _, each := range suspensions.All(snapshot, scoped(tenant, "")) {
		toMs := each.ToMs
		if toMs == 0 {
			toMs = max(nowMs, each.FromMs)
		}
		record.All = append(record.All, excuse.Excuse{Kind: excuse.Down, Stamp: each.Stamp, FromMs: each.FromMs, ToMs: toMs})
	}
	if len(record.All) > others {
		record.All = slices.SortedStableFunc(slices.Values(record.All), func(a, b excuse.Excuse) int { return cmp.Compare(a.FromMs, b.FromMs) })
	}
	return record
}
