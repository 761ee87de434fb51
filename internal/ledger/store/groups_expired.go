package store

import (
	"slices"

	"regioncheck/internal/ledger/pack"
)

// Replicas whose windows differ can have one pack in different groups. One of them then rightly deletes the object while the
// other's group has yet to expire. The pack can no longer say what it held, but the members beside it show which numbers lie between them.

// HasExpired reports whether all of a pack's own verdicts are known to have expired. It does not read that pack.
func (rs Reads) HasExpired(info *pack.Info) bool { return rs.expiredBy(&rs.store.removals, info) }

func (rs Reads) expiredBy(removals *pack.Removals, info *pack.Info) bool {
	if expired := removals.Expired(info.Spans...); expired || info.Member == nil {
		return expired
	}
	packs := rs.store.Snapshot().Packs
	at := slices.IndexFunc(packs, func(other pack.Info) bool { return other.Sum == info.Sum })
	if at < 0 {
		return false
	}
	start, end := pack.GroupAt(packs, at)
	earlier, later := slices.Clone(packs[start:at]), packs[at+1:end]
	slices.Reverse(earlier)
	for _, span := range packs[at].Spans {
		if removals.Expired(span) {
			continue
		}
		own := span
		if extent, found := rs.nearestExtent(earlier, span); found {
			own.First = max(own.First, extent.Last+1)
		}
		if extent, found := rs.nearestExtent(later, span); found {
			own.Last = extent.First - 1
		}
		if own.First <= own.Last && !removals.Expired(own) {
			return false
		}
	}
	return true
}

// nearestExtent returns that of the first member which can be read. Passing over one only widens the range that must have expired.
func (rs Reads) nearestExtent(members []pack.Info, span pack.Span) (pack.Extent, bool) {
	for i := range members {
		if extent, err := rs.extent(&members[i], span); !pack.Lost(err) {
			return extent, err == nil
		}
	}
	return pack.Extent{}, false
}
