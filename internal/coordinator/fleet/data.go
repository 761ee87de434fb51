package fleet

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"regioncheck/api"
	"regioncheck/internal/protocol/dataproof"
)

// A server that lacks some of its data can ask again and again, and submit only a lucky check. So one coordinator gives
// it dataTries challenges in each interval, and dataBurst at once. An honest agent needs one or two.
const (
	dataTries = 5
	dataBurst = 10
)

// tries has a *rate.Limiter for each server that has lately asked to prove its data, by tenant and name.
type tries struct{ sync.Map }

// spend calls issue if the server has a try left. A try is spent only on a challenge that is issued.
func (t *tries) spend(now time.Time, tenant string, s *server, issue func() (*api.Challenge, error)) (*api.Challenge, error) {
	if s.Data == "" {
		return issue()
	}
	limit := rate.Every(s.Interval() / dataTries)
	known, _ := t.LoadOrStore(scoped(tenant, s.Name), rate.NewLimiter(limit, dataBurst))
	limiter, _ := known.(*rate.Limiter)
	limiter.SetLimitAt(now, limit)
	try := limiter.ReserveN(now, 1)
	if wait := try.DelayFrom(now); wait > 0 {
		try.CancelAt(now)
		return nil, api.RetryLater(api.CodeSubjectLimit, wait, "this server has tried to prove its data too often")
	}
	issued, err := issue()
	if err != nil {
		try.CancelAt(now)
	}
	return issued, err
}

// forget drops the limiters that are as good as new.
func (t *tries) forget(context.Context) error {
	for name, limiter := range t.Range {
		if limiter.(*rate.Limiter).Tokens() >= dataBurst {
			t.Delete(name)
		}
	}
	return nil
}

// commitmentAfter returns a server's commitment after a change. Only an explicit word ends its proofs of data.
func commitmentAfter(wanted string, old *server) (string, error) {
	switch wanted {
	case api.NoData:
		return "", nil
	case "":
		return cmp.Or(old, &server{}).Data, nil
	}
	if _, err := dataproof.Parse(wanted); err != nil {
		return "", api.Refuse(api.CodeBadRequest, "the data %.60q: %v", wanted, err)
	}
	return wanted, nil
}
