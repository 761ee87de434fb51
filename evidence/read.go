package evidence

import (
	"context"
	"errors"
	"fmt"
	"time"

	"regioncheck/api"
	"regioncheck/client"
)

// ReadPeriod reads the records that were saved at or after from, and before to. It passes each page to prepare, and passes
// the results to take in order. It prepares several pages at once, and holds only those in memory. It checks
// nothing, so the records are the service's word.
func ReadPeriod[T any](ctx context.Context, service *client.Client, from, to time.Time,
	prepare func([]api.Record) (T, error), take func(T) error,
) (tenant string, _ error) {
	head, err := patiently(ctx, service.Head)
	if err != nil {
		return "", err
	}
	// The ledger's time can go back at a new epoch, so a period is no one range of numbers, and only the service can find its pages.
	period := Selection{From: from, To: to}
	_, err = each(ctx, head.Tenant, period.pages(ctx, service, head.Seq), nil,
		func(_ context.Context, records []api.Record) (T, error) { return prepare(records) }, take)
	return head.Tenant, err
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

// readRange reads the records whose numbers are above after, up to last. It passes each page to prepare, and passes the
// results to take in order, each with the number at which its page ends. It reads several pages at once, and plans them anew
// after a jump in the numbers.
func readRange[T any](ctx context.Context, service *client.Client, after, last uint64,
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
				records, err := fetch(ctx, service, from, p.upTo)
				if err != nil {
					return p, err
				}
				p.end, p.took = records[len(records)-1].Seq, time.Since(began)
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
