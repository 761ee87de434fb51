package pack

import (
	"cmp"
	"slices"
	"sync"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/redaction"
)

// Removals are a ledger's erasures and expiries. The zero value has none, and is safe for concurrent use.
type Removals struct {
	mu       sync.RWMutex
	all      []entry.Removal    // by revision
	erasures map[[32]byte][]int // places in all
	madeAt   map[int64][]int    // the same, by AtMs
	expiries map[string]entry.Removal
}

// NewRemovals returns a set of those given.
func NewRemovals(list []entry.Removal) *Removals {
	rs := new(Removals)
	rs.Add(list...)
	return rs
}

// Add adds removals that are later than any that it has.
func (rs *Removals) Add(list ...entry.Removal) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.erasures == nil {
		rs.erasures, rs.expiries = map[[32]byte][]int{}, map[string]entry.Removal{}
		rs.madeAt = map[int64][]int{}
	}
	byRev := func(a, b entry.Removal) int { return cmp.Or(cmp.Compare(a.Rev, b.Rev), cmp.Compare(a.UpTo, b.UpTo)) }
	for _, r := range slices.SortedFunc(slices.Values(list), byRev) {
		if !r.Expiry() {
			rs.erasures[r.Subject] = append(rs.erasures[r.Subject], len(rs.all))
			rs.madeAt[r.AtMs] = append(rs.madeAt[r.AtMs], len(rs.all))
		} else if r.UpTo > rs.expiries[r.Tenant].UpTo {
			rs.expiries[r.Tenant] = r
		}
		rs.all = append(rs.all, r)
	}
}

// Between returns those made after one revision and up to another. The caller must not change them.
func (rs *Removals) Between(after, upTo uint64) []entry.Removal {
	rs.mu.RLock()
	defer rs.mu.RUnlock()
	count := func(upTo uint64) int {
		n, _ := slices.BinarySearchFunc(rs.all, upTo, func(r entry.Removal, rev uint64) int { return cmp.Or(cmp.Compare(r.Rev, rev), -1) })
		return n
	}
	return slices.Clip(rs.all[count(after):count(max(after, upTo))])
}

// Expiry returns the tenant's latest, or the zero value.
func (rs *Removals) Expiry(tenant string) entry.Removal {
	rs.mu.RLock()
	defer rs.mu.RUnlock()
	return rs.expiries[tenant]
}

// Expired reports whether none of the spans' verdicts is retained.
func (rs *Removals) Expired(spans ...Span) bool {
	return !slices.ContainsFunc(spans, func(s Span) bool { return s.Last > rs.Expiry(s.Tenant).UpTo })
}

// Redact redacts a verdict that is erased or expired, and reports whether that changed it.
func (rs *Removals) Redact(v *Verdict) bool {
	cause, removed := rs.cause(v)
	if !removed || redaction.Is(v.Body) {
		return false
	}
	v.redact(&cause)
	return true
}

func (v *Verdict) redact(cause *entry.Removal) {
	left := redactionOf(v.Body)
	left.AtMs, left.By = cause.AtMs, cause.By
	v.Body, v.Subject = left.Encode(), ""
}

// Cover reports whether a verdict is erased or expired.
func (rs *Removals) Cover(v Verdict) bool {
	_, removed := rs.cause(&v)
	return removed
}

func (rs *Removals) cause(v *Verdict) (entry.Removal, bool) {
	rs.mu.RLock()
	defer rs.mu.RUnlock()
	if expiry := rs.expiries[v.Tenant]; v.Seq <= expiry.UpTo || len(rs.erasures) == 0 {
		return expiry, v.Seq <= expiry.UpTo
	}
	for _, place := range rs.erasures[entry.SubjectHash(v.Tenant, v.Subject)] {
		if rs.all[place].Covers(v.Seq, v.TimeMs) {
			return rs.all[place], true
		}
	}
	return entry.Removal{}, false
}
