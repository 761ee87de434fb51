package watch

import (
	"context"
	"sync"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/redaction"
)

// pagesAhead is how many pages of verdicts are read and decoded while an earlier one is being taken.
const pagesAhead = 4

// decoded is a verdict with its record, or else the error that ends a read there.
type decoded struct {
	saved  ledger.Saved
	record *record.Record
	err    error
}

// read calls take with each verdict that the query selects, for as long as it wants more. A redacted one has no record.
func (s *Service) read(ctx context.Context, query ledger.Query, take func(ledger.Saved, *record.Record) (more bool, err error)) error {
	var ahead sync.WaitGroup
	defer ahead.Wait()
	reading, stop := context.WithCancel(ctx)
	defer stop()
	pages := make(chan func() []decoded, pagesAhead)
	ahead.Go(func() {
		defer close(pages)
		for more := true; more; {
			page, err := s.Ledger.Read(reading, query)
			decode := sync.OnceValue(func() []decoded { return decodePage(page, err) })
			ahead.Go(func() { _ = web.Contain(func() { decode() }) }) // A panic comes again to the page's reader.
			select {
			case pages <- decode:
				query.After, more = page.Next, err == nil && page.More
			case <-reading.Done():
				return
			}
		}
	})
	for page := range pages {
		for _, each := range page() {
			if each.err != nil {
				return each.err
			}
			if more, err := take(each.saved, each.record); err != nil || !more {
				return err
			}
		}
	}
	return ctx.Err()
}

func decodePage(page ledger.Page, failure error) []decoded {
	if failure != nil {
		return []decoded{{err: failure}}
	}
	all := make([]decoded, len(page.Saved))
	parallel.Each(all, func(i int, each *decoded) {
		each.saved = page.Saved[i]
		if !redaction.Is(each.saved.Body) {
			each.record, each.err = verdict.Decode(each.saved)
		}
	})
	return all
}
