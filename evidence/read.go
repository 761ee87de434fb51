package evidence

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/client"
)

// ReadPeriod reads the records that were saved at or after from, and before to. It passes each page to prepare, and passes
// the results to take in order. It prepares several pages at once, and holds only those in memory. It checks
// no signature, so the records are the service's word. It fails if the log lost verdicts meanwhile.
func ReadPeriod[T any](ctx context.Context, service *client.Client, from, to time.Time,
	prepare func([]api.Record) (T, error), take func(T) error,
) (tenant string, _ error) {
	head, err := patiently(ctx, service.Head)
	if err != nil {
		return "", err
	}
	read := func(ctx context.Context, after, upTo uint64) ([]api.Record, uint64, error) {
		return fetchPeriod(ctx, service, api.AuditQuery{After: after, From: from, To: to}, upTo, head.Seq)
	}
	if err := readRange(ctx, read, head.Expired, head.Seq, prepare, func(page T, _ uint64) error { return take(page) }); err != nil {
		return head.Tenant, err
	}
	return head.Tenant, stillInLog(ctx, service, head)
}

// fetchPeriod is a rangeReader for a query's times, in a log that ends at last. The ledger's time can go back at a new epoch,
// so a period is no one range of numbers, and only the service can tell where it goes on.
func fetchPeriod(ctx context.Context, service *client.Client, query api.AuditQuery, upTo, last uint64) (records []api.Record, end uint64, _ error) {
	for query.After < upTo {
		query.Limit = int(upTo - query.After)
		page, err := patiently(ctx, func(ctx context.Context) (*api.RecordPage, error) { return service.Records(ctx, query) })
		if err != nil {
			return nil, 0, err
		}
		records = append(records, slices.DeleteFunc(page.Records, func(r api.Record) bool { return r.Seq > last })...)
		if !page.More {
			return records, last, nil
		}
		query.After = page.Next
	}
	return records, min(query.After, last), nil
}

// The service ends an answer after two minutes, and several pages share the link. So pages start small, grow
// while they come quickly, and shrink when they are slow.
const (
	leastPage           = 32
	quickPage, slowPage = 4 * time.Second, 20 * time.Second
)

// nextPage returns the size of a page that follows one which took so long.
func nextPage(size uint64, took time.Duration) uint64 {
	switch {
	case took < quickPage:
		return min(size+size/4, api.MaxAuditLimit)
	case took > slowPage:
		return max(size/2, leastPage)
	}
	return size
}

var errJump = errors.New("the sequence numbers jump")

// A rangeReader returns the records from after to end, which is upTo or, where there is nothing to read, beyond it.
type rangeReader func(ctx context.Context, after, upTo uint64) (_ []api.Record, end uint64, _ error)

// everyRecord reads a log that must lack none.
func everyRecord(service *client.Client) rangeReader {
	return func(ctx context.Context, after, upTo uint64) ([]api.Record, uint64, error) {
		records, err := fetch(ctx, service, after, upTo)
		if err != nil {
			return nil, 0, err
		}
		return records, records[len(records)-1].Seq, nil
	}
}

// readRange reads the records whose numbers are above after, up to last. It passes each page to prepare, and passes the
// results to take in order, each with the number at which its page ends. It reads several pages at once, and plans them anew
// after a jump in the numbers.
func readRange[T any](ctx context.Context, read rangeReader, after, last uint64,
	prepare func([]api.Record) (T, error), take func(page T, end uint64) error,
) error {
	type page struct {
		value     T
		upTo, end uint64 // where it was meant to end, and where it does
		took      time.Duration
	}
	size := uint64(leastPage)
	pages := func(yield func(func(context.Context) (page, error)) bool) {
		for next := after; next < last; {
			from, p := next, page{upTo: min(next+size, last)}
			next = p.upTo
			if !yield(func(ctx context.Context) (page, error) {
				began := time.Now()
				records, end, err := read(ctx, from, p.upTo)
				if err != nil {
					return p, err
				}
				p.end, p.took = end, time.Since(began)
				p.value, err = prepare(records)
				return p, err
			}) {
				return
			}
		}
	}
	for after < last {
		err := inOrder(ctx, exportReaders, pages, func(p page) error {
			size = nextPage(size, p.took)
			err := take(p.value, p.end)
			if after = p.end; err == nil && p.end != p.upTo {
				return errJump
			}
			return err
		})
		if !errors.Is(err, errJump) {
			return err
		}
	}
	return nil
}

// fetch returns the records after after, up to upTo or, if the numbers jump, the first beyond it.
func fetch(ctx context.Context, service *client.Client, after, upTo uint64) (records []api.Record, err error) {
	for after < upTo {
		page, err := patiently(ctx, func(ctx context.Context) (*api.RecordPage, error) {
			return service.Records(ctx, api.AuditQuery{After: after, Limit: int(upTo - after)})
		})
		if err != nil {
			return nil, err
		}
		if len(page.Records) == 0 || page.Records[0].Seq != after+1 {
			if head, err := patiently(ctx, service.Head); err != nil {
				return nil, err
			} else if head.Expired > after {
				return nil, fmt.Errorf("the verdicts up to %d have passed the tenant's retention period: export the rest to a new file", head.Expired)
			}
		}
		if len(page.Records) == 0 {
			return nil, fmt.Errorf("the service has no verdict %d", after+1)
		}
		for _, next := range page.Records {
			if after < upTo {
				records, after = append(records, next), next.Seq
			}
		}
	}
	return records, nil
}
