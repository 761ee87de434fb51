package agent

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/nacl/box"

	"regioncheck/api"
	"regioncheck/internal/protocol/record/recordtest"
)

const interval = time.Minute

// service is locked by a test, except while it lets time pass.
type service struct {
	sync.Mutex
	outcome      api.Outcome
	failure      error
	enrolled     bool
	calls, joins int
	checks       []time.Time
	// followUps are the outcomes of those that the service offers, and chains what each was asked with.
	followUps []api.Outcome
	chains    [][]string
	// due, if set, says whether a slot's challenge is to be had.
	due func() bool
	// interval, if set, is not the usual one.
	interval time.Duration
	noPolls  bool
}

func (s *service) JoinFleet(context.Context, api.FleetJoin) (api.Server, error) {
	s.Lock()
	defer s.Unlock()
	s.enrolled = true
	s.joins++
	return api.Server{}, nil
}

func (s *service) ServiceTime(context.Context) (api.ServiceTime, error) {
	s.Lock()
	defer s.Unlock()
	s.calls++
	return api.ServiceTime{}, s.failure
}

func (s *service) AgentChallenge(_ context.Context, ask api.AgentAsk) (api.AgentChallenge, error) {
	s.Lock()
	defer s.Unlock()
	if !s.enrolled {
		return api.AgentChallenge{}, api.Refuse(api.CodeUnauthorized, "unknown")
	}
	if len(ask.FollowUp) > len(s.followUps) {
		return api.AgentChallenge{}, api.Refuse(api.CodeNotFound, "none")
	}
	seconds := int(cmp.Or(s.interval, interval).Seconds())
	if ask.UnlessIntervalSeconds == seconds {
		return api.AgentChallenge{}, api.RetryLater(api.CodeNotDue, LongestSleep, "unchanged")
	}
	var slotLeft time.Duration
	if s.due != nil {
		if slotLeft = time.Until(time.Now().Truncate(interval / 2).Add(interval / 2)); !s.due() {
			return api.AgentChallenge{}, api.RetryLater(api.CodeNotDue, api.SlotPoll(interval), "not yet")
		}
	}
	s.chains = append(s.chains, ask.FollowUp)
	sealed, err := box.SealAnonymous(nil, []byte{byte(len(ask.FollowUp))}, (*[32]byte)(ask.ReplyKey), rand.Reader)
	return api.AgentChallenge{SealedToken: sealed, NoPolls: s.noPolls, IntervalSeconds: seconds, NextSlotMs: slotLeft.Milliseconds() + int64(min(slotLeft, 1))}, err
}

func (s *service) Submit(_ context.Context, submission api.Submission) (*api.Verdict, error) {
	s.Lock()
	defer s.Unlock()
	step := submission.Token[0]
	if step == 0 {
		s.checks = append(s.checks, time.Now())
	}
	return &api.Verdict{Finding: api.Finding{Challenge: fmt.Sprint(step), Outcome: append([]api.Outcome{s.outcome}, s.followUps...)[step]}}, nil
}

func (*service) Close() {}

func newAgent(t *testing.T, s *service) *Agent {
	t.Helper()
	return &Agent{
		Service: s, Key: recordtest.NewSigner(t), JoinToken: "secret", Log: slog.New(slog.DiscardHandler),
		Measure: func(context.Context, *api.Challenge) ([][]byte, error) { return nil, nil },
	}
}

// run runs an agent on a fake clock. pass lets time go by, and returns the checks made in it.
func run(t *testing.T, test func(t require.TestingT, s *service, pass func(time.Duration) []time.Time)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		s := &service{outcome: api.Confirmed}
		go newAgent(t, s).Run(t.Context())
		synctest.Wait()
		s.Lock()
		defer s.Unlock()
		test(t, s, func(d time.Duration) []time.Time {
			s.checks, s.calls = nil, 0
			s.Unlock()
			time.Sleep(d)
			synctest.Wait()
			s.Lock()
			return s.checks
		})
	})
}

func TestItChecksWithinEachIntervalAtVaryingTimes(t *testing.T) {
	run(t, func(t require.TestingT, _ *service, pass func(time.Duration) []time.Time) {
		checks, gaps := pass(100*interval), map[time.Duration]bool{}
		for i := 1; i < len(checks); i++ {
			assert.LessOrEqual(t, checks[i].Sub(checks[i-1]), interval)
			gaps[checks[i].Sub(checks[i-1])] = true
		}
		assert.InDelta(t, 113, len(checks), 13)
		assert.Greater(t, len(gaps), 90)
	})
}

func TestItSoonLearnsOfAShorterInterval(t *testing.T) {
	run(t, func(t require.TestingT, s *service, pass func(time.Duration) []time.Time) {
		s.interval = api.MaxInterval
		assert.Len(t, pass(time.Hour), 1)
		s.interval = api.MinInterval
		assert.NotEmpty(t, pass(LongestSleep))
	})
}

func TestItDoesNotPollIfItIsToldNotTo(t *testing.T) {
	run(t, func(t require.TestingT, s *service, pass func(time.Duration) []time.Time) {
		s.interval, s.noPolls = api.DefaultInterval, true
		pass(time.Minute)
		checks := pass(time.Hour)
		assert.GreaterOrEqual(t, len(checks), 12)
		assert.Len(t, checks, s.calls)
	})
}

func TestAFailedPollDoesNotKeepItFromLearningOfAShorterInterval(t *testing.T) {
	for _, failure := range []error{errors.New("connection refused"), api.RetryLater(api.CodeUnavailable, time.Second, "starting")} {
		run(t, func(t require.TestingT, s *service, pass func(time.Duration) []time.Time) {
			s.interval = api.MaxInterval
			pass(time.Hour)
			s.interval, s.failure = api.MinInterval, failure
			for pass(time.Second); s.calls == 0; {
				pass(time.Second)
			}
			s.failure = nil
			assert.NotEmpty(t, pass(5*time.Second))
		})
	}
}

func TestItPollsCalmlyThroughAnOutage(t *testing.T) {
	run(t, func(t require.TestingT, s *service, pass func(time.Duration) []time.Time) {
		s.interval = api.MaxInterval
		pass(time.Hour)
		s.failure = errors.New("connection refused")
		pass(time.Hour)
		assert.Less(t, s.calls, 90)
	})
}

func TestItRechecksSoonButNotForEver(t *testing.T) {
	run(t, func(t require.TestingT, s *service, pass func(time.Duration) []time.Time) {
		pass(3 * interval)
		s.outcome = api.Inconclusive
		checks := pass(10 * interval)
		assert.LessOrEqual(t, checks[1].Sub(checks[0]), interval/10)
		assert.LessOrEqual(t, len(checks), 14)
	})
}

func TestItFollowsUpAFailedCheck(t *testing.T) {
	for _, c := range []struct {
		first     api.Outcome
		followUps []api.Outcome
		chain     []string
		want      api.Outcome
	}{
		{api.Confirmed, []api.Outcome{api.Rejected}, nil, api.Confirmed},
		{api.Inconclusive, []api.Outcome{api.Inconclusive, api.Rejected, api.Rejected}, []string{"0", "1"}, api.Rejected},
		{api.Inconclusive, slices.Repeat([]api.Outcome{api.Confirmed}, 9), []string{"0", "1", "2"}, api.Inconclusive},
	} {
		s := &service{enrolled: true, outcome: c.first, followUps: c.followUps}
		verdict, err := newAgent(t, s).Check(t.Context())
		require.NoError(t, err)
		assert.Equal(t, c.want, verdict.Outcome)
		assert.Equal(t, c.chain, s.chains[len(s.chains)-1])
	}
}

func TestItRidesOutAnOutageCalmly(t *testing.T) {
	run(t, func(t require.TestingT, s *service, pass func(time.Duration) []time.Time) {
		pass(interval)
		s.failure = errors.New("connection refused")
		assert.Empty(t, pass(100*interval))
		assert.Less(t, s.calls, 280)
		s.failure = nil
		assert.NotEmpty(t, pass(interval*3/4))

		s.failure = api.RetryLater(api.CodeOverloaded, 10*interval, "full")
		pass(10 * interval)
		assert.Equal(t, 1, s.calls)
	})
}

func TestAgentsReturnFromAnOutageAtAboutTheirUsualRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const agents = 400
		s := &service{outcome: api.Confirmed, enrolled: true}
		for range agents {
			go newAgent(t, s).Run(t.Context())
		}
		pass := func(d time.Duration, failure error) int {
			s.Lock()
			s.checks, s.failure = nil, failure
			s.Unlock()
			time.Sleep(d)
			s.Lock()
			defer s.Unlock()
			return len(s.checks)
		}
		pass(interval, nil)
		pass(4*interval, errors.New("connection refused"))
		assert.Less(t, pass(interval/4, nil), agents*6/10)
	})
}

func TestWithDataItChecksOnceInEachSlot(t *testing.T) {
	run(t, func(t require.TestingT, s *service, pass func(time.Duration) []time.Time) {
		s.due = func() bool { return time.Since(time.Now().Truncate(interval/2)) > interval/4 }
		s.outcome = api.Inconclusive
		pass(time.Until(time.Now().Truncate(interval).Add(2 * interval)))
		assert.Len(t, pass(10*interval), 20)

		s.failure = errors.New("connection refused")
		pass(10 * interval)
		s.failure = nil
		assert.Len(t, pass(interval), 2, "it misses none after an outage")
	})
}

func TestARemovedServerDoesNotJoinAgain(t *testing.T) {
	run(t, func(t require.TestingT, s *service, pass func(time.Duration) []time.Time) {
		require.NotEmpty(t, pass(interval))
		s.enrolled = false
		assert.Empty(t, pass(10*interval))
		assert.Equal(t, 1, s.joins)
	})
}

func TestItSoonLearnsThatItIsEnrolledAgain(t *testing.T) {
	run(t, func(t require.TestingT, s *service, pass func(time.Duration) []time.Time) {
		for range 10 {
			s.interval = time.Hour
			pass(2 * time.Hour)
			s.enrolled = false
			pass(2 * time.Hour)
			s.enrolled, s.interval = true, api.MinInterval
			assert.NotEmpty(t, pass(LongestSleep))
		}
	})
}
