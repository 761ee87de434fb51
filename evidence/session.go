package evidence

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/api"
	"regioncheck/internal/protocol/signed"
)

const (
	// A session checks again at a random point between these shares of what is left of a verdict's life. So sessions
	// that began together drift apart, and there is time to wait out a retry-later.
	earliestShare, latestShare = 0.6, 0.9
	// leastPause bounds how often a session checks by itself, however near the border its subject is.
	leastPause = time.Second
)

// SessionConfig says whom a Session is about, and how to check them.
type SessionConfig struct {
	Gate *Gate
	// Wants has an entry for each region that the subject may be in. They differ only in Region, RegionHash and ZonesHashes.
	// The session sets Address.
	Wants  []Want
	NearKm float64
	// Check adds the device's present position to the ask and makes one check, as with client.Client.Check.
	// A session never calls it twice at once.
	Check func(context.Context, api.Ask) (*api.Verdict, error)
}

// A Session keeps one subject's newest verdict fresh, so that a wager waits for no check. It is safe for concurrent use.
//
// It holds at most one verdict, with the address that was checked. While that verdict passes, a timer replaces it
// before it expires. Any later check that fails ends the pass, whether by its verdict or by an error. The one exception is
// a retry-later to the timer's check, which says nothing about the subject. With no pass there is no timer, and the next
// call checks. Each ask carries the newest verdict, passed or not, so that the service can find impossible travel.
type Session struct {
	config SessionConfig
	// turn is full while a check runs. It guards previous and previousSeq.
	turn        chan struct{}
	previous    string
	previousSeq uint64

	mu     sync.Mutex
	held   *heldVerdict
	timer  *time.Timer
	closed bool
	// news counts the calls of Recheck. A verdict whose check began before the latest is never held.
	news atomic.Uint64
}

type heldVerdict struct {
	token, address string
	want           Want
	news           uint64
}

// ErrSessionClosed is the error of a Session after Close.
var ErrSessionClosed = errors.New("the session is closed")

// NewSession returns a session that has made no check yet. Close it when the subject leaves.
func NewSession(config SessionConfig) (*Session, error) {
	if len(config.Wants) == 0 || config.Wants[0].SubjectKey == nil {
		return nil, fmt.Errorf("%w: a session needs a Want with a SubjectKey", ErrBadWant)
	}
	return &Session{config: config, turn: make(chan struct{}, 1)}, nil
}

// Locate is Gate.Locate for a request that came from that address. It answers at once if the session holds a fresh pass for the
// address, and otherwise waits for a check.
func (s *Session) Locate(ctx context.Context, address string) (*Location, error) {
	trigger := api.TriggerAction
	seen := s.current()
	if seen != nil && seen.address != address {
		trigger = api.TriggerAddressChange
	} else if seen != nil {
		found, err := s.weigh(ctx, seen)
		if err == nil && found.Result != Neither {
			return found, nil
		} else if err == nil {
			trigger = api.TriggerRetry
		}
	}
	return s.inTurn(ctx, func() (*Location, error) {
		if newer := s.current(); newer != nil && newer != seen && newer.address == address {
			return s.weigh(ctx, newer)
		}
		if s.previous == "" {
			trigger = api.TriggerSignIn
		}
		s.hold(nil, 0)
		return s.check(ctx, address, trigger)
	})
}

// Recheck drops any pass and checks now. It is for news that only the tenant has, such as that the device has moved.
func (s *Session) Recheck(ctx context.Context, address string, trigger api.Trigger) (*Location, error) {
	s.news.Add(1)
	s.hold(nil, 0)
	return s.inTurn(ctx, func() (*Location, error) {
		s.hold(nil, 0)
		return s.check(ctx, address, trigger)
	})
}

// Close drops any pass, and stops the timer.
func (s *Session) Close() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.hold(nil, 0)
}

func (s *Session) current() *heldVerdict {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.held
}

// hold replaces the held verdict, which may be nil. It is refreshed after the wait, unless that is zero.
func (s *Session) hold(verdict *heldVerdict, wait time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.timer != nil {
		s.timer.Stop()
	}
	if s.closed || verdict != nil && verdict.news != s.news.Load() {
		s.held = nil
		return
	}
	s.held = verdict
	if wait > 0 {
		s.timer = time.AfterFunc(wait, func() { s.refresh(verdict) })
	}
}

func (s *Session) inTurn(ctx context.Context, work func() (*Location, error)) (*Location, error) {
	select {
	case s.turn <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	defer func() { <-s.turn }()
	s.mu.Lock()
	closed := s.closed
	s.mu.Unlock()
	if closed {
		return nil, ErrSessionClosed
	}
	return work()
}

// refresh has no caller to tell of a failure. The next call of Locate checks again, and gets its own answer.
func (s *Session) refresh(pass *heldVerdict) {
	ctx, cancel := context.WithTimeout(context.Background(), api.ChallengeLife)
	defer cancel()
	_, _ = s.inTurn(ctx, func() (found *Location, err error) {
		if s.current() == pass {
			found, err = s.check(ctx, pass.address, api.TriggerTimer)
		}
		if err != nil && s.current() == pass {
			s.hold(s.afterFailure(ctx, pass, err))
		}
		return found, err
	})
}

// afterFailure returns what to hold, and for how long, once the timer's check has ended in an error.
func (s *Session) afterFailure(ctx context.Context, pass *heldVerdict, failure error) (*heldVerdict, time.Duration) {
	problem, refused := errors.AsType[*api.Problem](failure)
	if !refused || !problem.Temporary() {
		return nil, 0
	}
	if _, err := s.weigh(ctx, pass); err != nil {
		return nil, 0
	}
	wait := max(problem.RetryAfter(), leastPause)
	return pass, wait + rand.N(wait)
}

// check needs the turn. After an error it leaves the held verdict as it was.
func (s *Session) check(ctx context.Context, address string, trigger api.Trigger) (*Location, error) {
	news := s.news.Load()
	verdict, err := s.config.Check(ctx, s.ask(address, trigger))
	if problem, _ := errors.AsType[*api.Problem](err); problem != nil && problem.Code == api.CodeBadPrevious {
		s.previous = "" // Its signing key has been revoked.
		verdict, err = s.config.Check(ctx, s.ask(address, trigger))
	}
	if err != nil {
		return nil, err
	}
	chosen := slices.IndexFunc(s.config.Wants, func(w Want) bool { return w.Region == verdict.Region })
	next := &heldVerdict{token: verdict.Token, address: address, want: s.config.Wants[max(chosen, 0)], news: news}
	next.want.Address = api.Addresses{address}
	found, err := s.weigh(ctx, next)
	if err == nil || errors.Is(err, ErrStale) { // At the border a true verdict has no life at all.
		err = errors.Join(err, s.remember(next.token))
	}
	if err != nil {
		return nil, err
	}
	s.hold(next, refreshWait(found, &next.want))
	return found, nil
}

// remember takes a token that the gate has found true. It refuses an earlier one, which the subject may have kept.
func (s *Session) remember(token string) error {
	claims, _, err := signed.Peek[api.Claims](token)
	if err != nil {
		return err
	}
	if claims.Seq <= s.previousSeq {
		return fmt.Errorf("%w: the session has had it, or a later one", ErrStale)
	}
	s.previous, s.previousSeq = token, claims.Seq
	return nil
}

func (s *Session) weigh(ctx context.Context, verdict *heldVerdict) (*Location, error) {
	return s.config.Gate.Locate(ctx, verdict.token, verdict.want, s.config.NearKm, nil)
}

func (s *Session) ask(address string, trigger api.Trigger) api.Ask {
	want := &s.config.Wants[0]
	ask := api.Ask{
		Subject: want.Subject, SubjectKey: *want.SubjectKey, Context: want.Context, Policy: want.Policy, ZonesByDevice: want.ZonesByDevice,
		ExpectAddress: api.Addresses{address}, NearKm: new(s.config.NearKm), Trigger: trigger, Previous: s.previous,
	}
	if len(s.config.Wants) == 1 {
		ask.Region = want.Region
		return ask
	}
	for i := range s.config.Wants {
		ask.Regions = append(ask.Regions, s.config.Wants[i].Region)
	}
	return ask
}

// refreshWait is zero for a verdict that does not pass.
func refreshWait(found *Location, want *Want) time.Duration {
	if found.Result == Neither {
		return 0
	}
	left := time.Until(found.Claims.FreshUntil())
	if want.MaxAge != 0 {
		left = min(left, time.Until(time.Unix(found.Claims.IssuedAt, 0).Add(want.MaxAge)))
	}
	share := earliestShare + (latestShare-earliestShare)*rand.Float64()
	return max(time.Duration(share*float64(left)), leastPause)
}
