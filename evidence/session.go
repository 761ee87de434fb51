package evidence

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"regioncheck/api"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/signed"
)

const (
	// A session checks again at a random point between these shares of what is left of a verdict's life. So sessions
	// that began together drift apart, and there is time to wait out a retry-later.
	earliestShare, latestShare = 0.6, 0.9
	// leastPause bounds how often a session checks by itself, however near the border its subject is.
	leastPause = time.Second
	// stepLimit bounds a check, and a call's wait for its turn.
	stepLimit = api.ChallengeLife
)

// SessionConfig says whom a Session is about, and how to check them.
type SessionConfig struct {
	Gate *Gate
	// Wants has an entry for each region that the subject may be in. They differ only in Region, RegionHash and ZonesHashes.
	// The session sets Address.
	Wants  []Want
	NearKm float64
	// NetworkOf, if set, says what kind of network an address is on, or "" if that is not known. Each ask names it.
	NetworkOf func(address string) api.Network
	// NearKmOn lowers NearKm for some kinds of network. It needs NetworkOf.
	NearKmOn map[api.Network]float64
	// Check adds the device's present position to the ask and makes one check, as with client.Client.Check.
	// It must end with its context. A session never calls it twice at once.
	Check func(context.Context, api.Ask) (*api.Verdict, error)
	// Previous is where all of the subject's sessions keep their newest verdict. It is required: see also NoStore.
	Previous PreviousStore
}

// A PreviousStore keeps one token for one subject, such as in a column of the tenant's table of accounts.
// An error of either method fails the check.
type PreviousStore interface {
	// Load returns the token, or "" if there is none.
	Load(context.Context) (string, error)
	// Swap stores next if the token is still old, and reports whether it did. It must compare and store in one atomic step,
	// as UPDATE with WHERE does. An old of "" stands for no token.
	Swap(ctx context.Context, old, next string) (bool, error)
}

// NoStore is the Previous of one session that shares nothing. Travel is then followed only within that session, so signing
// out clears impossible_travel, and two devices are never compared.
func NoStore() PreviousStore { return new(ownPrevious) }

type ownPrevious struct{ token string }

func (p *ownPrevious) Load(context.Context) (string, error) { return p.token, nil }

func (p *ownPrevious) Swap(_ context.Context, _, next string) (bool, error) {
	p.token = next
	return true, nil
}

// A Session keeps one subject's newest verdict fresh, so that a wager waits for no check. It is safe for concurrent use.
//
// It holds the result of its last check, with the address that was checked. While that is a pass, a timer replaces it
// before it expires, by a patient check. Any later check that fails ends the pass, whether by its verdict or by an error. The one exception is
// a retry-later to the timer's check, which says nothing about the subject. With no pass there is no timer, and the next
// call checks. Each ask carries the newest verdict, passed or not, so that the service can find impossible travel.
//
// One check runs at a time, and the calls that waited for it share its result. A call waits at most 30 s for its turn,
// and a check has 30 s more. The sessions of all languages are held to api/session-cases.json.
type Session struct {
	config SessionConfig
	// turn is full while a check runs. It guards config.Previous, and newestSeq, which is zero until the first verdict.
	turn      chan struct{}
	newestSeq uint64

	mu     sync.Mutex
	last   *checkResult
	timer  *time.Timer
	closed bool
	// news counts the calls of Recheck. A check that began before the latest serves no wager but the one that began it.
	news uint64
}

// A checkResult has a token and what is wanted of it, or else an error.
type checkResult struct {
	address string
	// news is the session's count when the check began.
	news   uint64
	token  string
	want   Want
	nearKm float64
	// until is when a pass ends.
	until time.Time
	err   error
}

// ErrSessionClosed is the error of a Session after Close.
var ErrSessionClosed = errors.New("the session is closed")

// NewSession returns a session that has made no check yet. Close it when the subject leaves.
func NewSession(config SessionConfig) (*Session, error) {
	if len(config.Wants) == 0 || config.Wants[0].SubjectKey == nil {
		return nil, fmt.Errorf("%w: a session needs a Want with a SubjectKey", ErrBadWant)
	}
	if config.Previous == nil {
		return nil, fmt.Errorf("%w: a session needs Previous, the store that all of the subject's sessions share, or else NoStore()", ErrBadWant)
	}
	if len(config.NearKmOn) > 0 && config.NetworkOf == nil {
		return nil, fmt.Errorf("%w: NearKmOn needs NetworkOf", ErrBadWant)
	}
	for network, km := range config.NearKmOn {
		if network == "" || !slices.Contains(challenge.Networks, network) || !(km >= 0 && km <= config.NearKm) {
			return nil, fmt.Errorf("%w: NearKmOn takes %q, each with a distance of at most NearKm", ErrBadWant, challenge.Networks[1:])
		}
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
		if s.newestSeq == 0 {
			trigger = api.TriggerSignIn
		}
		return s.checkForCaller(ctx, address, trigger)
	})
}

// Recheck drops any pass, and answers by a check that begins after this call. It is for news that only the tenant has,
// such as that the device has moved.
func (s *Session) Recheck(ctx context.Context, address string, trigger api.Trigger) (*Location, error) {
	s.mu.Lock()
	s.news++
	news := s.news
	s.mu.Unlock()
	return s.inTurn(ctx, func() (*Location, error) {
		if last, _ := s.state(); last != nil && last.news >= news && last.address == address {
			return s.weigh(ctx, last)
		}
		return s.checkForCaller(ctx, address, trigger)
	})
}

// Close drops any pass, and stops the timer.
func (s *Session) Close() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.hold(nil, 0)
}

func (s *Session) state() (last *checkResult, news uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last, s.news
}

// current returns the last result, unless there has been news since its check began.
func (s *Session) current() *checkResult {
	if last, news := s.state(); last != nil && last.news == news {
		return last
	}
	return nil
}

// hold replaces the last result, perhaps with nil. It is refreshed after the wait, unless that is zero.
func (s *Session) hold(result *checkResult, wait time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.timer != nil {
		s.timer.Stop()
	}
	if s.closed {
		s.last = nil
		return
	}
	s.last = result
	if wait > 0 {
		s.timer = time.AfterFunc(wait, func() { s.refresh(result) })
	}
}

func (s *Session) inTurn(ctx context.Context, work func() (*Location, error)) (*Location, error) {
	select {
	case s.turn <- struct{}{}:
	case <-time.After(stepLimit):
		return nil, fmt.Errorf("wait for the session's earlier checks: %w", context.DeadlineExceeded)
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

// checkForCaller needs the turn.
func (s *Session) checkForCaller(ctx context.Context, address string, trigger api.Trigger) (*Location, error) {
	s.hold(nil, 0)
	result, found := s.check(ctx, occasion{address: address, trigger: trigger})
	// That one caller has left is no failure for those that wait.
	if result.err == nil || ctx.Err() == nil {
		s.hold(result, refreshWait(found, result.until))
	}
	return found, result.err
}

// refresh has no caller to tell of a failure. The next call of Locate checks again, and gets its own answer.
func (s *Session) refresh(pass *checkResult) {
	ctx := context.Background()
	_, _ = s.inTurn(ctx, func() (*Location, error) {
		if s.current() != pass {
			return nil, ErrStale
		}
		result, found := s.check(ctx, occasion{pass.address, api.TriggerTimer, patienceMs(time.Until(pass.until))})
		if wait := s.postponement(ctx, pass, result.err); wait > 0 {
			s.hold(pass, wait)
		} else {
			s.hold(result, refreshWait(found, result.until))
		}
		return found, result.err
	})
}

// postponement returns when to try the timer's check again if the pass outlasts its failure, and otherwise zero.
func (s *Session) postponement(ctx context.Context, pass *checkResult, failure error) time.Duration {
	problem, refused := errors.AsType[*api.Problem](failure)
	if !refused || !problem.Temporary() {
		return 0
	}
	if _, err := s.weigh(ctx, pass); err != nil {
		return 0
	}
	wait := max(problem.RetryAfter(), leastPause)
	return wait + rand.N(wait)
}

// An occasion is what one check is for.
type occasion struct {
	address    string
	trigger    api.Trigger
	patienceMs int
}

// patienceMs is that of a check that nobody waits for. It leaves half of what is left of the pass.
func patienceMs(left time.Duration) int {
	if ms := left.Milliseconds() / 2; ms >= api.MinPatienceMs {
		return int(min(ms, api.MaxPatienceMs))
	}
	return 0
}

// check needs the turn. It holds nothing, and the location is nil if the result is an error.
func (s *Session) check(ctx context.Context, o occasion) (*checkResult, *Location) {
	ctx, cancel := context.WithTimeout(ctx, stepLimit)
	defer cancel()
	var replaced *string
	for {
		_, news := s.state()
		previous, err := s.loadPrevious(ctx, replaced)
		if err != nil {
			return &checkResult{address: o.address, news: news, err: err}, nil
		}
		result, found := s.tryCheck(ctx, o, previous)
		result.news = news
		if !errors.Is(result.err, errOvertaken) {
			return result, found
		}
		replaced = &previous
	}
}

// errOvertaken says that another session stored a verdict during a check, so the service has not compared the two.
// A refusal stands all the same, but a pass must be checked again.
var errOvertaken = errors.New("another session has checked meanwhile")

// loadPrevious takes the token that a swap has just found replaced, if any. A store that still gives that one would have the
// check repeated for ever.
func (s *Session) loadPrevious(ctx context.Context, replaced *string) (string, error) {
	previous, err := s.config.Previous.Load(ctx)
	if err != nil {
		return "", fmt.Errorf("load the previous verdict: %w", err)
	}
	if replaced != nil && previous == *replaced {
		return "", errors.New("the store of previous verdicts refused to swap the token that it still loads: it lags, or lacks the subject's row")
	}
	return previous, nil
}

func (s *Session) tryCheck(ctx context.Context, o occasion, previous string) (*checkResult, *Location) {
	address := o.address
	failed := func(err error) *checkResult { return &checkResult{address: address, err: err} }
	ask := s.ask(o, previous)
	nearKm := *ask.NearKm
	verdict, err := s.obtain(ctx, ask)
	if err != nil {
		return failed(err), nil
	}
	chosen := slices.IndexFunc(s.config.Wants, func(w Want) bool { return w.Region == verdict.Region })
	result := &checkResult{address: address, token: verdict.Token, want: s.config.Wants[max(chosen, 0)], nearKm: nearKm}
	result.want.Address = api.Addresses{address}
	found, err := s.weigh(ctx, result)
	if err == nil || errors.Is(err, ErrStale) { // At the border a true verdict has no life at all.
		err = errors.Join(err, s.remember(ctx, result.token, previous, err == nil && found.Result != Neither))
	}
	if err != nil {
		return failed(err), nil
	}
	result.until = freshUntil(found.Claims, &result.want)
	return result, found
}

// obtain makes the check, and repeats it without a previous verdict whose signing key has been revoked.
func (s *Session) obtain(ctx context.Context, ask api.Ask) (*api.Verdict, error) {
	verdict, err := s.config.Check(ctx, ask)
	if problem, refused := errors.AsType[*api.Problem](err); refused && problem.Code == api.CodeBadPrevious && ask.Previous != "" {
		ask.Previous = ""
		return s.config.Check(ctx, ask)
	}
	return verdict, err
}

// remember takes a token that the gate has found true. It refuses an earlier one, which the subject may have kept.
func (s *Session) remember(ctx context.Context, token, previous string, passes bool) error {
	claims, _, err := signed.Peek[api.Claims](token)
	if err != nil {
		return err
	}
	if claims.Seq <= s.newestSeq || !follows(claims, previous) {
		return fmt.Errorf("%w: the session has had it, or a later one", ErrStale)
	}
	s.newestSeq = claims.Seq
	swapped, err := s.config.Previous.Swap(ctx, previous, token)
	if err != nil {
		return fmt.Errorf("store the verdict as the previous one: %w", err)
	}
	if !swapped && passes {
		return errOvertaken
	}
	return nil
}

// follows reports whether a verdict is later than a stored one. That may be of another cell, whose numbers say nothing
// here, so a later date will do too.
func follows(claims *api.Claims, stored string) bool {
	earlier, _, err := signed.Peek[api.Claims](stored)
	return err != nil || claims.Seq > earlier.Seq || claims.IssuedAt > earlier.IssuedAt
}

func (s *Session) weigh(ctx context.Context, result *checkResult) (*Location, error) {
	if result.err != nil {
		return nil, result.err
	}
	return s.config.Gate.Locate(ctx, result.token, result.want, result.nearKm, nil)
}

func (s *Session) ask(o occasion, previous string) api.Ask {
	want := &s.config.Wants[0]
	ask := api.Ask{
		Subject: want.Subject, SubjectKey: *want.SubjectKey, Context: want.Context, Policy: want.Policy, ZonesByDevice: want.ZonesByDevice,
		ExpectAddress: api.Addresses{o.address}, NearKm: new(s.config.NearKm), Trigger: o.trigger, Previous: previous,
		PatienceMs: o.patienceMs,
	}
	if want.MaxTCPGapMs != 0 {
		ask.MaxTCPGapMs = new(want.MaxTCPGapMs)
	}
	if s.config.NetworkOf != nil {
		ask.Network = s.config.NetworkOf(o.address)
	}
	if km, lowered := s.config.NearKmOn[ask.Network]; lowered {
		ask.NearKm = &km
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

func freshUntil(claims *api.Claims, want *Want) time.Time {
	if shorter := time.Unix(claims.IssuedAt, 0).Add(want.MaxAge); want.MaxAge != 0 && shorter.Before(claims.FreshUntil()) {
		return shorter
	}
	return claims.FreshUntil()
}

// refreshWait is zero unless a verdict was found, and passes.
func refreshWait(found *Location, until time.Time) time.Duration {
	if found == nil || found.Result == Neither {
		return 0
	}
	left := time.Until(until)
	share := earliestShare + (latestShare-earliestShare)*rand.Float64()
	return max(time.Duration(share*float64(left)), leastPause)
}
