package catalog

import (
	"strings"
	"time"

	"golang.org/x/time/rate"

	"regioncheck/api"
	"regioncheck/internal/ledger"
)

// A Quota bounds the number of a kind's entries, and so a coordinator's memory and its time to start.
type Quota struct {
	// What names the entries, in the plural.
	What string
	// Each, unless zero, is the most with ids that begin with one tenant and a slash. All is the cluster's most.
	Each, All int
}

var quotas = map[string]Quota{}

// WithQuota gives the kind a quota. Call it only to initialise a package variable.
func (k Kind[T]) WithQuota(q Quota) Kind[T] {
	quotas[k.name] = q
	return k
}

// checkQuotas refuses a change that adds entries beyond a quota. A catalog that is over one can
// still be read, changed and made smaller.
func (tx *Tx) checkQuotas() error {
	type scope struct{ kind, prefix string }
	growth := map[scope]int{}
	note := func(key string, wasThere bool, step int) {
		kind, id, _ := strings.Cut(key, "/")
		if _, there := tx.snapshot.rows(kind).Get(id); there == wasThere && quotas[kind].All > 0 {
			growth[scope{kind, ""}] += step
			if tenant, _, _ := strings.Cut(id, "/"); tenant != "" && quotas[kind].Each > 0 {
				growth[scope{kind, tenant + "/"}] += step
			}
		}
	}
	for _, part := range tx.parts {
		for _, kv := range part.Put {
			note(kv.Key, false, 1)
		}
		for _, key := range part.Delete {
			note(key, true, -1)
		}
	}
	for s, added := range growth {
		quota := quotas[s.kind]
		count, most, holder := tx.snapshot.count(s.kind, s.prefix), quota.All, "the cluster"
		if s.prefix != "" {
			most, holder = quota.Each, "a tenant"
		}
		if added > 0 && count+added > most && !tx.admitted {
			return api.Refuse(api.CodeTooLarge, "that makes %d %s, and %s can have %d", count+added, quota.What, holder, most)
		}
	}
	return nil
}

// The log keeps every change for ever. So a tenant may write so much through one coordinator at
// once, and earns that much again in a day.
const (
	allowanceBytes = 128 << 20
	// partOverhead is what a change is charged beyond its keys and values.
	partOverhead = 1 << 10
)

// allowance is what a tenant may still write. The zero value has no limit.
type allowance struct {
	bytes *rate.Limiter
	// A change is charged one byte in scale.
	scale int
}

// ScaleAllowance charges the change as if its tenant had so many times the allowance.
func (tx *Tx) ScaleAllowance(times int) { tx.scale = times }

func (c *Catalog) allowance(tenant string) allowance {
	if tenant == "" {
		return allowance{}
	}
	known, _ := c.allowances.LoadOrStore(tenant, rate.NewLimiter(rate.Limit(allowanceBytes/(24*time.Hour).Seconds()), allowanceBytes))
	return allowance{bytes: known.(*rate.Limiter), scale: 1}
}

func (a allowance) check(parts []ledger.Txn) error {
	if a.bytes == nil {
		return nil
	}
	lacking := -a.bytes.Tokens()
	for _, part := range parts {
		lacking += float64(sizeOf(part) / a.scale)
	}
	if lacking <= 0 {
		return nil
	}
	wait := time.Duration(lacking/float64(a.bytes.Limit())) * time.Second
	return api.Refuse(api.CodeTooLarge, "a tenant may write %d MiB of regions and servers a day: this change will fit in %v",
		allowanceBytes>>20, wait+time.Second)
}

func (a allowance) spend(part ledger.Txn) {
	if a.bytes != nil {
		a.bytes.ReserveN(time.Now(), sizeOf(part)/a.scale)
	}
}

func sizeOf(part ledger.Txn) int {
	size := partOverhead
	for _, kv := range part.Put {
		size += len(kv.Key) + len(kv.Value)
	}
	for _, key := range part.Delete {
		size += len(key)
	}
	return size
}
