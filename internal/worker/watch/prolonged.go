package watch

// Release 0.7.0 made a rejection last longer whenever its server got a longer interval. A statement counts one for two of the
// intervals that the server had then, so that interval is looked up once, as the last day under earlier rules ends.

import (
	"context"

	"regioncheck/internal/ledger"
	"regioncheck/internal/worker/watch/compact"
	"regioncheck/internal/worker/watch/state"
)

// undoProlonging cuts the rejections that would count after Today, if their servers have been edited since.
func (s *Service) undoProlonging(ctx context.Context, f *fold) error {
	var stamps []string
	var m state.Server
	firstMs := never
	for stamp, record := range f.Memories.Records() {
		compact.MustDecode(record, &m)
		if atMs, found := m.Proofs.FirstRejectionThatCountsAfter(f.todayEndMs()); found {
			stamps = append(stamps, stamp)
			firstMs = min(firstMs, atMs)
		}
	}
	if len(stamps) == 0 {
		return nil
	}
	type interval struct{ fromMs, lengthMs int64 }
	names, intervals := map[string]string{}, map[string][]interval{}
	from := formerID(f.tenant, max(0, firstMs-lateMs), "")
	err := formerServers.Each(ctx, s.Catalog, from, scoped(f.tenant, ledger.LastKey), func(_ string, former *server) {
		if former.ErasedAs == "" {
			names[former.Stamp] = former.Name
			intervals[former.Name] = append(intervals[former.Name], interval{former.Began.AtMs, former.Interval().Milliseconds()})
		}
	})
	if err != nil {
		return err
	}
	for _, stamp := range stamps {
		name, editedMs := names[stamp], never
		if current := f.enrolments[stamp]; current != nil {
			name, editedMs = current.Name, current.Began.AtMs
		}
		f.Memories.Get(stamp).CutRejections(func(atMs int64) (intervalMs int64) {
			for _, each := range intervals[name] {
				if each.fromMs <= atMs && atMs < editedMs {
					intervalMs = each.lengthMs
				}
			}
			return intervalMs
		})
	}
	return nil
}
