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
// the results to take in order. It fetches and prepares several pages at once, and holds only those in memory. It checks
// nothing, so the records are the service's word.
func ReadPeriod[T any](ctx context.Context, service *client.Client, from, to time.Time,
	prepare func([]api.Record) (T, error), take func(T) error,
) (tenant string, _ error) {
	head, err := patiently(ctx, service.Head)
	if err != nil {
		return "", err
	}
	after, err := lastBefore(ctx, service, from, head.Seq)
	if err != nil {
		return "", err
	}
	last, err := lastBefore(ctx, service, to, head.Seq)
	if err != nil {
		return "", err
	}
	inPeriod := func(records []api.Record) (T, error) { // After a jump in the numbers, a page can end beyond last.
		return prepare(slices.DeleteFunc(records, func(r api.Record) bool { return r.Seq > last }))
	}
	return head.Tenant, readRange(ctx, service, after, last, inPeriod, func(page T, _ uint64) error { return take(page) })
}

// lastBefore returns the number just before that of the first verdict that was saved at or after a time, or else last.
func lastBefore(ctx context.Context, service *client.Client, moment time.Time, last uint64) (uint64, error) {
	for records, err := range (&Selection{From: moment}).pages(ctx, service, last) {
		if err != nil {
			return 0, err
		} else if len(records) > 0 {
			return records[0].Seq - 1, nil
		}
	}
	return last, nil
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
	}
	pages := func(yield func(func(context.Context) (page, error)) bool) {
		for from := after; from < last; from += api.MaxAuditLimit {
			if !yield(func(ctx context.Context) (p page, err error) {
				p.upTo = min(from+api.MaxAuditLimit, last)
				records, err := fetch(ctx, service, from, p.upTo)
				if err != nil {
					return p, err
				}
				p.end = records[len(records)-1].Seq
				p.value, err = prepare(records)
				return p, err
			}) {
				return
			}
		}
	}
	for after < last {
		err := inOrder(ctx, exportReaders, pages, func(p page) error {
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
