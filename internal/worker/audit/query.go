package audit

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"regioncheck/api"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
)

// ParseQuery reads the parameters that select verdicts, and any more of them that the route takes.
func ParseQuery(r *web.Request, more ...string) (query ledger.Query, f Filter, err error) {
	query = ledger.Query{Tenant: r.Tenant, Limit: api.DefaultAuditLimit}
	if err := r.NeedTenant(); err != nil {
		return query, f, err
	}
	values, err := r.Query(append([]string{"after", "limit", "subject", "context", "from", "to"}, more...)...)
	if err != nil {
		return query, f, err
	}
	for name, given := range values {
		if err := setParameter(&query, name, given[0]); err != nil {
			return query, f, api.Refuse(api.CodeBadRequest, "%.40s=%.80q: %v", name, given[0], err)
		}
	}
	if query.ToMs != 0 && query.ToMs <= query.FromMs {
		return query, f, api.Refuse(api.CodeBadRequest, "from must be before to, which is the first moment that is left out")
	}
	return query, Filter{Context: values.Get("context"), Region: values.Get("region"), Outcome: values.Get("outcome")}, nil
}

func setParameter(query *ledger.Query, name, value string) (err error) {
	var n uint64
	switch name {
	case "after":
		query.After, err = number(value, 0, 1<<63)
	case "limit":
		n, err = number(value, 1, api.MaxAuditLimit)
		query.Limit = int(n)
	case "wait_ms":
		n, err = number(value, 0, uint64(api.MaxAuditWait.Milliseconds()))
		query.Wait = time.Duration(n) * time.Millisecond
	case "subject":
		if query.Subject = value; value == "" || len(value) > api.MaxSubjectBytes {
			err = fmt.Errorf("a subject has 1 to %d bytes", api.MaxSubjectBytes)
		}
	case "context":
		if value == "" || len(value) > api.MaxContextBytes {
			err = fmt.Errorf("a context has 1 to %d bytes", api.MaxContextBytes)
		}
	case "region":
		if value == "" {
			err = errors.New("a region's name is not empty")
		}
	case "from":
		query.FromMs, err = instant(value)
	case "to":
		query.ToMs, err = instant(value)
	}
	return err
}

func number(text string, least, most uint64) (uint64, error) {
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil || n < least || n > most {
		return 0, fmt.Errorf("it must be a whole number from %d to %d", least, most)
	}
	return n, nil
}

// firstMs returns the first whole millisecond that is not before the time. It is never 0, which
// the ledger takes as no limit.
func firstMs(t time.Time) int64 { return max(t.Add(time.Millisecond-1).UnixMilli(), 1) }

func instant(text string) (int64, error) {
	t, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return 0, errors.New("it must be a time such as 2027-01-31T18:00:00Z, with any + written as %2B")
	}
	return firstMs(t), nil
}
