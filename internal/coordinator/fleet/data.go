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

// tries has a *triesLeft for each server that has lately asked to prove its data, by tenant and name.
type tries struct{ sync.Map }

// triesLeft never gives its limiter an earlier time than the last, as that would count the time between them twice.
type triesLeft struct {
	*rate.Limiter
	mu     sync.Mutex
	latest time.Time
}

// take takes n tries, or says how long to wait for them. A negative n gives some back.
func (l *triesLeft) take(now time.Time, limit rate.Limit, n int) (wait time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.After(l.latest) {
		l.latest = now
	}
	l.SetLimitAt(l.latest, limit)
	try := l.ReserveN(l.latest, n)
	if wait = try.DelayFrom(l.latest); wait > 0 {
		try.CancelAt(l.latest)
	}
	return wait
}

// spend calls issue if the server has a try left. A try is spent only on a challenge that is issued.
func (t *tries) spend(now time.Time, tenant string, s *server, issue func() (*api.Challenge, error)) (*api.Challenge, error) {
	if s.Data == "" {
		return issue()
	}
	limit := rate.Every(s.Interval() / dataTries)
	known, _ := t.LoadOrStore(scoped(tenant, s.Name), &triesLeft{Limiter: rate.NewLimiter(limit, dataBurst)})
	left, _ := known.(*triesLeft)
	if wait := left.take(now, limit, 1); wait != 0 {
		return nil, api.RetryLater(api.CodeSubjectLimit, wait, "this server has tried to prove its data too often")
	}
	issued, err := issue()
	if err != nil {
		left.take(now, limit, -1)
	}
	return issued, err
}

// forget drops the limiters that are as good as new.
func (t *tries) forget(context.Context) error {
	for name, left := range t.Range {
		if left.(*triesLeft).Tokens() >= dataBurst {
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
