package audit

import (
	"bytes"
	"context"
	"slices"
	"sync"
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
	if f.keepsAll() || !f.mayKeep(saved) {
		return f.keepsAll(), nil
	}
	if left := verdict.Redacted(saved); left != nil {
		return f.keeps("", left.Region, left.Outcome), nil
	}
	rec, err := verdict.Decode(saved)
	return err == nil && f.keeps(rec.Challenge.Context, rec.Challenge.Region, rec.Judgement.Outcome), err
}

// mayKeep needs no decoding, since a record holds its context and its region as they are.
func (f Filter) mayKeep(saved ledger.Saved) bool {
	has := func(text string) bool { return bytes.Contains(saved.Body, []byte(text)) }
	return has(f.Context) && has(f.Region) && (slices.ContainsFunc(f.Among, has) || len(f.Among) == 0)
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
	query.Context = f.Context
	page, found, err := sift(ctx, read, query, false, func(saved ledger.Saved) (ledger.Saved, bool, error) {
		kept, err := f.Keeps(saved)
		if kept {
			saved.Body = bytes.Clone(saved.Body) // or it would keep its whole page
		}
		return saved, kept, err
	})
	page.Saved = found
	return page, err
}

// sift is Search for what take makes of the verdicts that it keeps. Its page has only Next and More. With ahead, a page that
// is sure to be needed is read while the last is taken.
func sift[T any](
	ctx context.Context, read func(context.Context, ledger.Query) (ledger.Page, error), query ledger.Query, ahead bool,
	take func(ledger.Saved) (_ T, kept bool, _ error),
) (_ ledger.Page, found []T, _ error) {
	limit, enough := query.Limit, time.Now().Add(searchTime)
	query.Limit = 0
	page, err := read(ctx, query)
	for err == nil {
		query.After = page.Next
		goesOn := func() bool { return page.More && time.Now().Before(enough) }
		readNext := sync.OnceValues(func() (ledger.Page, error) { return read(ctx, query) })
		early := ahead && len(found)+len(page.Saved) < limit && goesOn()
		if early {
			go readNext() //nolint:errcheck // The next call returns the same.
		}
		taken, kept := make([]T, len(page.Saved)), make([]bool, len(page.Saved))
		if err := parallel.Try(pageCores, page.Saved, func(i int, saved *ledger.Saved) (err error) {
			taken[i], kept[i], err = take(*saved)
			return err
		}); err != nil {
			return ledger.Page{}, nil, err
		}
		for i, saved := range page.Saved {
			if kept[i] {
				found = append(found, taken[i])
			}
			if len(found) == limit {
				return ledger.Page{Next: saved.Seq, More: page.More || i < len(page.Saved)-1}, found, nil
			}
		}
		if !early && !goesOn() {
			page.Saved = nil
			return page, found, nil
		}
		page, err = readNext()
	}
	return page, nil, err
}
