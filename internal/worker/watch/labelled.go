package watch

// A statement counts from its period's start if its label was in use before that. Only the stored days can tell, since an
// erasure takes the labels off a server's versions.

import (
	"cmp"
	"context"
	"errors"

	"regioncheck/internal/ledger"
	"regioncheck/internal/worker/watch/compact"
)

// A labelSearch is through the days before a steady time. Those have all ended, and so stay as they are.
type labelSearch struct {
	tenant, label string
	beforeMs      int64
}

// wasInUse reports whether any server had a label, or for none was enrolled, before a page. A search that runs out of time
// goes on from there when it is repeated.
func (s *Service) wasInUse(ctx context.Context, tenant, label string, c *calendar, first page) (used bool, _ error) {
	search, end := labelSearch{tenant, label, first.FromMs}, first.id(tenant)
	if len(c.runs) > 1 { // Earlier time may have a later date.
		end = scoped(tenant, ledger.LastKey)
	}
	reached := scoped(tenant, "")
	if id, cut := s.searches.Take(search); cut {
		reached = id
	}
	var failure error
	err := days.While(ctx, s.Catalog, reached, end, func(id string, stored *packed[day]) bool {
		reached = id
		used, failure = s.answers(ctx, search, stored)
		return !used && failure == nil
	})
	if ctx.Err() != nil {
		s.searches.Put(search, reached, len(tenant)+len(label)+len(reached))
	}
	return used, cmp.Or(err, failure)
}

// answers reports whether a day has an account that a search is for.
func (s *Service) answers(ctx context.Context, search labelSearch, stored *packed[day]) (bool, error) {
	d, err := stored.unpack()
	if err != nil || d.FromMs >= search.beforeMs {
		return false, cmp.Or(err, ctx.Err())
	}
	var indexed partList
	if d.Parts.IndexParts > 0 {
		indexed, err = d.Parts.partsWith(ctx, s.Catalog, search.label)
	}
	if err == nil && len(indexed) == 0 && (d.Parts.IndexParts == 0 || d.Parts.LongLists) {
		err = s.loadAccounts(ctx, d, search.label)
	}
	if errors.Is(err, errOvertaken) { // Nothing replaces a day.
		return false, errLostPart
	}
	if err != nil || len(indexed) > 0 {
		return len(indexed) > 0, err
	}
	var labels labelsOfAccount
	for _, record := range d.Accounts.Records() {
		compact.MustDecode(record, &labels)
		if labels.have(search.label) {
			return true, nil
		}
	}
	return false, ctx.Err()
}
