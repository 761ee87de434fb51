package usage

import (
	"context"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/steady"
)

// doubtsOf returns all the reasons why a tenant's counts may be wrong. Read the counts afterwards, since a skip ends as they grow.
func (s *Service) doubtsOf(ctx context.Context, tenant string) (doubts []api.UsageDoubt, _ error) {
	cursor, _, err := cursors.Get(ctx, s.Catalog, tenant)
	if err != nil {
		return nil, err
	}
	skipped, err := s.skipsOf(ctx, tenant)
	if err != nil {
		return nil, err
	}
	counted, err := s.daysOf(ctx, tenant)
	if err == nil && len(skipped) == 0 {
		skipped, err = s.findUnnoted(ctx, tenant, cursor, counted)
	}
	if err != nil {
		return nil, err
	}
	for _, each := range skipped {
		doubts = append(doubts, each.UsageDoubt)
	}
	snapshot, err := s.Catalog.Sync(ctx)
	if err != nil {
		return nil, err
	}
	for _, doubt := range misdated(snapshot) {
		hasVerdicts := slices.ContainsFunc(counted, func(d api.DayUsage) bool { return doubt.FirstDay <= d.Day && d.Day <= doubt.LastDay })
		if hasVerdicts && doubt.FirstDay != doubt.LastDay && !slices.Contains(doubts, doubt) {
			doubts = append(doubts, doubt)
		}
	}
	return doubts, nil
}

// findUnnoted records the expired verdicts that release 0.6.0 passed over.
func (s *Service) findUnnoted(ctx context.Context, tenant string, cursor uint64, counted []api.DayUsage) ([]skip, error) {
	if totalOf(counted) >= cursor {
		return nil, nil
	}
	head, err := s.Ledger.Head(ctx, tenant)
	if err != nil || head.Expired == 0 {
		return nil, err
	}
	// Numbers can jump, but the tenant's tree has one leaf for each verdict, even one that has expired.
	proofs, err := s.Ledger.Prove(ctx, ledger.ProofQuery{Tenant: tenant, Frontier: head.Seq})
	if uncounted := head.Seq - min(cursor, head.Seq); err != nil || totalOf(counted)+uncounted >= proofs.Frontier.Size {
		return nil, err
	}
	found := skip{UsageDoubt: api.UsageDoubt{Cause: api.UsageExpired}, UpTo: head.Expired}
	if found.LastDay, err = s.dayAfter(ctx, tenant, head.Expired, head); err != nil {
		return nil, err
	}
	return []skip{found}, s.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		skips.Put(tx, found.id(tenant), found)
		return nil
	})
}

func totalOf(counted []api.DayUsage) (total uint64) {
	for _, day := range counted {
		for _, n := range day.Outcomes {
			total += n
		}
	}
	return total
}

// misdated returns the days between which wrong clocks are known to have moved verdicts, if any were saved then.
func misdated(snapshot *catalog.Snapshot) (doubts []api.UsageDoubt) {
	between := func(datesMs ...int64) {
		doubts = append(doubts, api.UsageDoubt{Cause: api.UsageMisdated, FirstDay: dayOf(slices.Min(datesMs)), LastDay: dayOf(slices.Max(datesMs))})
	}
	for _, day := range catalog.MisdatedDays.All(snapshot, "") {
		between(day.Day.UnixMilli(), day.SavedBy.UnixMilli())
	}
	var open []steady.Start // that may have made the clocks wrong, and have not been undone
	for _, start := range snapshot.Timeline().Starts() {
		if i := slices.IndexFunc(open, func(earlier steady.Start) bool { return undoes(start, earlier) }); i >= 0 {
			between(open[i].BeforeMs-open[i].UnmeasuredMs, open[i].AfterMs, start.BeforeMs, start.AfterMs)
			open = slices.Delete(open, i, i+1)
			continue
		}
		if !isSlight(start.AfterMs - start.BeforeMs) {
			between(start.BeforeMs, start.AfterMs)
		}
		if !isSlight(start.AfterMs-start.BeforeMs) || !isSlight(start.UnmeasuredMs) {
			open = slices.Insert(open, 0, start)
		}
	}
	return doubts
}

func isSlight(ms int64) bool { return max(ms, -ms) <= catalog.MisdatedBy.Milliseconds() }

// undoes reports whether a step takes back an earlier one, or time that the ledger took on trust while it was stopped.
func undoes(step, earlier steady.Start) bool {
	leapMs := step.AfterMs - step.BeforeMs
	if isSlight(leapMs) {
		return false
	}
	return isSlight(leapMs+earlier.AfterMs-earlier.BeforeMs) || leapMs < 0 && earlier.UnmeasuredMs >= -leapMs
}
