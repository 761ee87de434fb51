package pack

// A snapshot that had a span for each tenant in each pack would grow as their product. So once a ledger has more than a
// few tenants, consecutive packs form groups, and all members of a group share one list of spans. To whatever asks only
// of spans, a group is one large pack: it is worth reading, is purged and expires as a whole.
//
// Each member says where every tenant's log stood, even if it has none of that tenant's verdicts. So the member that has
// a verdict can be found by bisection, and nothing but the packs has to be stored, checked, repaired or backed up.
//
// A replica deletes a group's objects once it has expired, so all replicas must form the same groups. Whether a pack
// joins one therefore follows from the log alone, and never from how far a replica has archived or purged.

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/entry"
)

const (
	// MostUngrouped is how many tenants a ledger can have before its packs form groups.
	MostUngrouped = 4
	// spansPerPack bounds the average number of a group's spans for each member. Groups are as long as that needs.
	spansPerPack = 2
)

// headsPart is the name under which a member keeps the tenants' heads among their trees. No tenant has it.
const (
	headsPart    = ""
	headsVersion = 1
)

// A Member is what is kept of a pack in a group, in place of its own spans.
type Member struct {
	// History is that of the pack's last entry, and Verdicts how many the ledger had saved by then.
	History  entry.History
	Verdicts uint64
	// Its verdicts were saved between these times.
	LeastMs, MostMs int64
	// numbers is how many sequence numbers its own spans had.
	numbers uint64
}

func (info *Info) numbers() (count uint64) {
	if info.Member != nil {
		return info.Member.numbers
	}
	for _, s := range info.Spans {
		count += s.Last - s.First + 1
	}
	return count
}

func byTenant(s Span, tenant string) int { return strings.Compare(s.Tenant, tenant) }

// SpanOf returns a tenant's span in the pack, or in its group.
func (info *Info) SpanOf(tenant string) (Span, bool) {
	var at int
	if info.Member != nil {
		at, _ = slices.BinarySearchFunc(info.Spans, tenant, byTenant)
	} else {
		at = slices.IndexFunc(info.Spans, func(s Span) bool { return s.Tenant == tenant })
	}
	if at < 0 || at == len(info.Spans) || info.Spans[at].Tenant != tenant {
		return Span{}, false
	}
	return info.Spans[at], true
}

func sameGroup(a, b *Info) bool {
	return a.Member != nil && b.Member != nil && &a.Spans[0] == &b.Spans[0]
}

// GroupAt returns where the group of a pack starts in a list, and the place after its end. A pack in no group stands alone.
func GroupAt(packs []Info, at int) (start, end int) {
	if packs[at].Member == nil {
		return at, at + 1
	}
	start = sort.Search(at, func(i int) bool { return sameGroup(&packs[i], &packs[at]) })
	return start, at + sort.Search(len(packs)-at, func(i int) bool { return !sameGroup(&packs[at+i], &packs[at]) })
}

// Groups yields the start and the end of each group in a list.
func Groups(packs []Info) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		for start := 0; start < len(packs); {
			_, end := GroupAt(packs, start)
			if !yield(start, end) {
				return
			}
			start = end
		}
	}
}

// BeginsGroup reports whether a new pack must begin one. It goes by the pack's name, and not by a count, so replicas
// that have cut different packs for a while agree again.
func (info *Info) BeginsGroup(tenants int) bool {
	return binary.BigEndian.Uint64(info.Sum[:])%uint64(tenants) < spansPerPack
}

// Join makes a new pack a member of a group, which may be empty. It gives all of them new spans, and changes no old list.
func (info *Info) Join(group []Info, history entry.History, verdicts uint64) {
	member := &Member{History: history, Verdicts: verdicts, LeastMs: math.MaxInt64, MostMs: math.MinInt64, numbers: info.numbers()}
	spans := map[string]Span{}
	if len(group) > 0 {
		for _, s := range group[0].Spans {
			spans[s.Tenant] = s
		}
	}
	for _, s := range info.Spans {
		joined := cmp.Or(spans[s.Tenant], s)
		joined.extend(s)
		spans[s.Tenant] = joined
		member.LeastMs = min(member.LeastMs, s.LeastMs)
		member.MostMs = max(member.MostMs, s.MostMs)
	}
	info.Member = member
	info.Spans = slices.SortedFunc(maps.Values(spans), func(a, b Span) int { return byTenant(a, b.Tenant) })
	for i := range group {
		group[i].Spans = info.Spans
	}
}

// SetHeads lets the pack be a member of a group. It takes the last number of each tenant that has ever had a verdict.
func (w *Writer) SetHeads(heads map[string]uint64) {
	w.SetTree(headsPart, codec.AppendList([]byte{headsVersion}, slices.Sorted(maps.Keys(heads)), func(b []byte, tenant string) []byte {
		return binary.AppendUvarint(codec.AppendBytes(b, tenant), heads[tenant])
	}))
}

func (r *Reader) hasHeads() bool {
	return slices.ContainsFunc(r.trees, func(t treeSum) bool { return t.tenant == headsPart })
}

// Spans returns the pack's own, one for each tenant that it has verdicts of.
func (r *Reader) Spans() (spans []Span) {
	for _, block := range r.blocks {
		spans = appendOrExtend(spans, block.Span)
	}
	return spans
}

func appendOrExtend(spans []Span, next Span) []Span {
	if n := len(spans); n > 0 && spans[n-1].Tenant == next.Tenant {
		spans[n-1].extend(next)
		return spans
	}
	return append(spans, next)
}

// An Extent is the first and last of a tenant's numbers in a member. If that has none, Last is the one before it, and First is Last+1.
type Extent struct{ First, Last uint64 }

// Extent is for a member of a group.
func (r *Reader) Extent(tenant string) (Extent, error) {
	if span, found := (&Info{Spans: r.Spans()}).SpanOf(tenant); found {
		return Extent{span.First, span.Last}, nil
	}
	encoded, err := r.Tree(headsPart)
	if err != nil {
		return Extent{}, err
	}
	var last uint64
	heads := codec.NewReader(encoded)
	heads.Require(heads.Below(256) == headsVersion)
	for range min(heads.Uvarint(), uint64(len(encoded))) {
		if name, seq := heads.Bytes(), heads.Uvarint(); string(name) == tenant {
			last = seq
		}
	}
	if heads.Close() != nil {
		return Extent{}, ErrAltered
	}
	return Extent{last + 1, last}, nil
}
