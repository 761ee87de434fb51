package removal

import (
	"context"
	"strings"
	"time"
	"unique"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/record"
)

// countTime bounds the search for a subject's verdicts, which over years of packs takes hours.
const countTime = 3 * time.Second

// A count is the search for the verdicts of a subject that is being erased. Any other change of the tenant makes the erasure's
// transaction conflict, so a try that took seconds would never succeed beside others. Only the first try searches the past.
// The later ones read just what has been saved since, and so are as quick as any change. The zero value has found nothing.
type count struct {
	// erased is what had been erased of the subject, and head where the tenant's log ended, at the last try.
	erased catalog.Erased
	head   ledger.Head
	begun  bool
	// whole says that verdicts has all up to head.
	whole    bool
	verdicts []counted
}

type counted struct {
	seq    uint64
	timeMs int64
	// region is the zero value if the verdict cannot be read.
	region unique.Handle[string]
}

// forgetIfErased starts again if another erasure of the subject has been made, whose verdicts must not count twice.
func (c *count) forgetIfErased(erased catalog.Erased) {
	if erased != c.erased {
		*c = count{erased: erased}
	}
}

// extend brings the count up to a head. It never fails, since an erasure needs no count, and no archive.
func (c *count) extend(ctx context.Context, l Ledger, tenant, subject string, head ledger.Head) {
	ctx, cancel := context.WithTimeout(ctx, countTime)
	defer cancel()
	query := ledger.Query{Tenant: tenant, Subject: subject}
	if sameLog := c.begun && head.Lost() == c.head.Lost() && head.Expired == c.head.Expired && head.Seq >= c.head.Seq; sameLog {
		query.After = c.head.Seq
		added := head.Seq == c.head.Seq || c.add(ctx, l.Read, query, head.Seq)
		c.whole = c.whole && added
	} else {
		c.verdicts = nil
		query.After = head.Seq + 1
		c.whole = c.add(ctx, l.Latest, query, head.Seq)
	}
	c.begun = true
	c.head = head
}

// add takes in the verdicts up to a number that a query leads to, and reports whether it has found them all.
func (c *count) add(ctx context.Context, read func(context.Context, ledger.Query) (ledger.Page, error), query ledger.Query, last uint64) bool {
	for {
		page, err := read(ctx, query)
		if err != nil {
			return false
		}
		for _, v := range page.Saved {
			if v.Seq <= last {
				c.verdicts = append(c.verdicts, countedOf(v))
			}
		}
		if !page.More || query.After < page.Next && page.Next >= last { // The latter is a read forwards that has passed the head.
			return true
		}
		query.After = page.Next
	}
}

func countedOf(v ledger.Saved) counted {
	found := counted{seq: v.Seq, timeMs: v.TimeMs}
	if rec, err := record.Decode(v.Body); err == nil {
		found.region = unique.Make(rec.Challenge.Region)
	}
	return found
}

// fill gives an erasure its counts and its regions.
func (c *count) fill(erasure *ledger.Removal, head ledger.Head) {
	placed := head.Lost() == 0 && head.Expired == 0
	for _, v := range c.verdicts {
		if erasure.Covers(v.seq, v.timeMs) {
			erasure.Verdicts++
			placed = placed && addRegion(erasure, v)
		} else {
			erasure.Kept++
		}
	}
	erasure.Counted = c.whole
	erasure.Placed = placed && c.whole
}

// addRegion notes a verdict's region in its erasure, and reports whether it could.
func addRegion(erasure *ledger.Removal, v counted) bool {
	if v.region == (unique.Handle[string]{}) {
		return false
	}
	if region := v.region.Value(); !erasure.HasRegion(region) {
		erasure.Regions += region + ","
	}
	return strings.Count(erasure.Regions, ",") <= api.MaxRegions
}
