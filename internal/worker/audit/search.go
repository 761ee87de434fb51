package audit

import (
	"bytes"
	"context"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/parallel"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/ledger"
)

// searchTime is how long one request reads on through verdicts that its filter drops.
const searchTime = time.Second

// pageCores is how many cores decode one page. A reader with a cursor can have only one page under way.
const pageCores = 4

// Filter keeps verdicts by what the ledger does not select exactly. An empty field keeps all.
type Filter struct {
	Context, Region, Outcome string
	// Among are the regions that the caller may read.
	Among []string
	// Only, if set, must keep a verdict too.
	Only func(ledger.Saved) (bool, error)
}

func (f Filter) keepsAll() bool {
	return f.Context == "" && f.Region == "" && f.Outcome == "" && len(f.Among) == 0 && f.Only == nil
}

// Keeps reports whether the verdict passes.
func (f Filter) Keeps(saved ledger.Saved) (bool, error) {
	if f.Only != nil {
		if kept, err := f.Only(saved); err != nil || !kept {
			return false, err
		}
	}
	// A record holds its context and its region as they are, so most need no decoding.
	has := func(text string) bool { return bytes.Contains(saved.Body, []byte(text)) }
	if f.keepsAll() || !has(f.Context) || !has(f.Region) || len(f.Among) > 0 && !slices.ContainsFunc(f.Among, has) {
		return f.keepsAll(), nil
	}
	if left := verdict.Redacted(saved); left != nil {
		return f.keeps("", left.Region, left.Outcome), nil
	}
	rec, err := verdict.Decode(saved)
	return err == nil && f.keeps(rec.Challenge.Context, rec.Challenge.Region, rec.Judgement.Outcome), err
}

func (f Filter) keeps(context, region string, outcome api.Outcome) bool {
	fits := func(wanted, found string) bool { return wanted == "" || wanted == found }
	return fits(f.Context, context) && fits(f.Region, region) && fits(f.Outcome, string(outcome)) && (len(f.Among) == 0 || slices.Contains(f.Among, region))
}

// Search is read, for the verdicts that pass a filter. It returns once it has the query's limit, or
// has read for searchTime, so its page may be short or empty and still have More.
func Search(ctx context.Context, read func(context.Context, ledger.Query) (ledger.Page, error), query ledger.Query, f Filter) (ledger.Page, error) {
	if f.keepsAll() && query.Limit <= api.MaxAuditLimit {
		return read(ctx, query)
	}
	var found []ledger.Saved
	limit := query.Limit
	query.Limit = 0
	query.Context = f.Context
	for enough := time.Now().Add(searchTime); ; {
		page, err := read(ctx, query)
		if err != nil {
			return page, err
		}
		kept := make([]bool, len(page.Saved))
		if err := parallel.Try(pageCores, page.Saved, func(i int, saved *ledger.Saved) (err error) {
			kept[i], err = f.Keeps(*saved)
			return err
		}); err != nil {
			return page, err
		}
		for i, saved := range page.Saved {
			if kept[i] {
				saved.Body = bytes.Clone(saved.Body) // or it would keep its whole page
				found = append(found, saved)
			}
			if len(found) == limit {
				return ledger.Page{Saved: found, Next: saved.Seq, More: page.More || i < len(page.Saved)-1}, nil
			}
		}
		if query.After, page.Saved = page.Next, found; !page.More || time.Now().After(enough) {
			return page, nil
		}
	}
}
