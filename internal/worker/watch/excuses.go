package watch

import (
	"strings"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/worker/watch/excuse"
)

// excusesOf returns a tenant's excuses up to a time.
func excusesOf(snapshot *catalog.Snapshot, tenant string, nowMs int64) excuse.Record {
	stored := outagesOf(snapshot, tenant, nowMs)
	record := excuse.Record{KnownMs: stored.knownMs}
	for _, o := range stored.all {
		region, own := strings.CutPrefix(o.Area, scoped(tenant, ""))
		if !own && o.Area != everywhere || o.outageKind == pause {
			continue
		}
		each := excuse.Excuse{Region: region, FromMs: o.FromMs, ToMs: o.ToMs}
		if o.Load {
			each.Kind = excuse.Refusing
		}
		record.All = append(record.All, each)
		if o.ToMs >= nowMs {
			record.Open = append(record.Open, each)
		}
		if o.Slots {
			each.Kind = excuse.LostSlots
			record.All = append(record.All, each)
		}
	}
	return record
}
