package serving

// Before cluster version 2 steady time is the date. Clocks that leap ahead then leave an outage on record, which must not
// mute the true time as that passes through it.

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"regioncheck/internal/cluster/catalog"
)

// correction is a step back, to BackMs, that undid a leap ahead. The wrong dates were from FromMs to ToMs.
type correction struct {
	BackMs int64 `json:"back_ms"`
	FromMs int64 `json:"from_ms"`
	ToMs   int64 `json:"to_ms"`
}

// corrected may end before it begins.
func (o outage) corrected() outage {
	if o.Undone != (correction{}) {
		o.ToMs = o.Undone.BackMs
	}
	return o
}

// correctionTo reports whether going back from the last uptime entry undoes a leap. It must then land in an outage of the
// whole service, and at least as far into it as the service has worked since.
func correctionTo(snapshot *catalog.Snapshot, last *uptime, nowMs int64) (c correction, undoes bool) {
	if nowMs >= last.AtMs-skewMs {
		return c, false
	}
	var all []outage
	for _, stored := range pastOutages.All(snapshot, "") {
		if o := stored.corrected(); o.Area == everywhere && o.outageKind == fault && o.ToMs >= max(nowMs, o.FromMs) {
			all = append(all, o)
		}
	}
	slices.SortFunc(all, func(a, b outage) int { return cmp.Compare(a.FromMs, b.FromMs) })
	if len(all) == 0 || all[0].FromMs > nowMs {
		return c, false
	}
	workedMs, reachedMs := int64(0), all[0].ToMs
	for _, o := range append(all, outage{FromMs: last.AtMs}) {
		workedMs += max(0, o.FromMs-reachedMs)
		reachedMs = max(reachedMs, o.ToMs)
	}
	// The first leap's end is the first wrong date, even if another follows at once.
	return correction{nowMs, all[0].ToMs - slackMs, last.DueMs + slackMs}, nowMs-all[0].FromMs+skewMs >= workedMs
}

// correct records a correction, after which uptime entries go by the true time again.
func (p *Recorder) correct(ctx context.Context) error {
	snapshot := p.Catalog.Snapshot()
	seen, known := uptimes.Get(snapshot, uptimeID)
	if !known || len(p.areas) == 0 {
		return nil
	}
	if _, undoes := correctionTo(snapshot, seen, p.Catalog.SteadyMs()); !undoes {
		return nil
	}
	// This coordinator's reckoning of the time may only be stale. Any tenant's head has the ledger's own.
	head, err := p.Ledger.Head(ctx, p.areas[slices.Min(slices.Collect(maps.Keys(p.areas)))].tenant)
	if err != nil {
		return err
	}
	return p.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		last, _ := uptimes.Read(tx, uptimeID)
		c, undoes := correctionTo(tx.Snapshot(), &last, tx.Snapshot().Timeline().Latest(head.TimeMs))
		if !undoes || last.AtMs != seen.AtMs {
			return nil
		}
		all := last.openAt(last.AtMs)
		for _, o := range pastOutages.All(tx.Snapshot(), "") {
			all = append(all, *o)
		}
		for _, o := range all {
			switch {
			case o.ToMs > c.BackMs && o.Undone == (correction{}):
				o.Undone = c
				o.put(tx)
			case o.ToMs > c.BackMs && o.Undone.BackMs > c.BackMs: // An earlier step went only part of the way back.
				if rest := (outage{o.Area, o.FromMs, o.Undone.BackMs, o.outageKind, c}); rest.FromMs < rest.ToMs {
					rest.put(tx)
				}
				o.Undone.BackMs = c.BackMs
				o.put(tx)
			}
		}
		p.write(tx, uptime{AtMs: c.BackMs, DueMs: c.BackMs + p.beat().Milliseconds()}, nil)
		return nil
	})
}
