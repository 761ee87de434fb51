package probe

import (
	"context"
	"crypto"
	"errors"
	"log/slog"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/sleep"
)

// A service has one queue, in one phase, which serves so many checks a second.
type service struct {
	queued   Phase
	capacity int
	// refusesAfter, if set, is the wait beyond which asks are refused.
	refusesAfter time.Duration

	mu     sync.Mutex
	freeAt time.Time
	asks   []time.Time
	fault  Ending
	// unconfirmed makes every verdict too slow a proof.
	unconfirmed bool
}

func (s *service) pass(ctx context.Context, p Phase) error {
	s.mu.Lock()
	until := time.Now()
	if p == s.queued && s.capacity > 0 {
		if s.freeAt.After(until) {
			until = s.freeAt
		}
		s.freeAt = until.Add(time.Second / time.Duration(s.capacity))
	}
	if s.fault == Late {
		until = until.Add(time.Hour)
	}
	s.mu.Unlock()
	return sleep.Until(ctx, until.Add(5*time.Millisecond))
}

func (s *service) Challenge(ctx context.Context, _ api.Ask) (*api.Challenge, error) {
	s.mu.Lock()
	s.asks = append(s.asks, time.Now())
	fault, full := s.fault, s.refusesAfter > 0 && time.Until(s.freeAt) > s.refusesAfter
	s.mu.Unlock()
	if full || fault == Refused {
		return nil, api.RetryLater(api.CodeOverloaded, time.Second, "the ledger is full")
	} else if fault == Failed {
		return nil, errors.New("connection refused")
	}
	return new(api.Challenge), s.pass(ctx, Ask)
}

func (s *service) Submit(ctx context.Context, _ api.Submission) (*api.Verdict, error) {
	verdict := new(api.Verdict)
	verdict.Outcome = api.Confirmed
	s.mu.Lock()
	if s.fault == Unmeasured {
		verdict.Outcome, verdict.Reason = api.Inconclusive, api.ReasonTooFewVerifiers
	} else if s.unconfirmed {
		verdict.Outcome, verdict.Reason = api.Inconclusive, api.ReasonTooSlow
	}
	s.mu.Unlock()
	return verdict, s.pass(ctx, Submit)
}

func (s *service) checker() *Checker {
	return &Checker{Service: s, Regions: []string{"US-CO"}, Measure: func(ctx context.Context, _ *api.Challenge, _ crypto.Signer) ([][]byte, error) {
		return nil, s.pass(ctx, Measure)
	}}
}

func (s *service) fail(with Ending) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fault = with
}

var plan = Plan{Rate: 500, Growth: 1.5, MaxRate: 5000, Step: 2 * time.Second, P99: 100 * time.Millisecond, MissedPerMillion: 100}

func TestARampFindsTheCapacityAndWhatIsFull(t *testing.T) {
	for queued, full := range map[Phase]string{Ask: "coordinators", Measure: "verifiers", Submit: "ledger"} {
		synctest.Test(t, func(t *testing.T) {
			s := &service{queued: queued, capacity: 1400}
			report, err := s.checker().Ramp(t.Context(), plan, func(Step) {})
			require.NoError(t, err)
			require.InDelta(t, 1125, report.Held, 0)
			require.Contains(t, report.Full, full)
			require.Equal(t, 1000, report.Steps[0].Confirmed)
			require.InDelta(t, 15, report.Steps[0].P50Ms, 1)
			last := report.Steps[len(report.Steps)-1]
			require.Less(t, last.Checks, 2*int(last.Rate), "it gives way before the step's end")
		})
	}
}

func TestOneStallDoesNotEndARampOrCountAsHeld(t *testing.T) {
	for capacity, held := range map[int]float64{1400: 1125, 900: 500} {
		synctest.Test(t, func(t *testing.T) {
			s := &service{queued: Submit, capacity: capacity}
			time.AfterFunc(plan.Step+time.Second, func() { s.fail(Late) })
			time.AfterFunc(plan.Step+1100*time.Millisecond, func() { s.fail("") })
			report, err := s.checker().Ramp(t.Context(), plan, func(Step) {})
			require.NoError(t, err)
			require.False(t, report.Steps[1].Held)
			require.InDelta(t, 750, report.Steps[2].Rate, 0)
			require.InDelta(t, held, report.Held, 0)
		})
	}
}

func TestAStepDoesNotHoldOnceFewerAreConfirmed(t *testing.T) {
	for outside, held := range map[bool]float64{false: 500, true: plan.MaxRate} {
		synctest.Test(t, func(t *testing.T) {
			s := &service{unconfirmed: outside}
			report, err := s.checker().Ramp(t.Context(), plan, func(Step) { s.unconfirmed = true })
			require.NoError(t, err)
			require.InDelta(t, held, report.Held, 0)
			if !outside {
				require.Contains(t, report.Full, "fewer were confirmed")
			}
		})
	}
}

func TestARampGivesWayAtTheFirstRefusalWhateverItsLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, lenient := &service{queued: Submit, capacity: 1400, refusesAfter: 50 * time.Millisecond}, plan
		lenient.MissedPerMillion = 1e6
		report, err := s.checker().Ramp(t.Context(), lenient, func(Step) {})
		require.NoError(t, err)
		require.Equal(t, map[Ending]int{Refused: 1}, report.Steps[len(report.Steps)-1].Missed)
		require.Contains(t, report.Full, "the ledger is full")
		require.True(t, report.Steps[len(report.Steps)-2].Held, "a refused step is not repeated")
	})
}

func TestARampWithAStartKeepsToItsTimetable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, timed := new(service), plan
		timed.StartAt, timed.MaxRate = time.Now().Add(time.Minute), 550
		report, err := s.checker().Ramp(t.Context(), timed, func(Step) {})
		require.NoError(t, err)
		require.InDelta(t, 550, report.Held, 0)
		require.Empty(t, report.Full)
		require.WithinDuration(t, timed.StartAt, s.asks[warmUpChecks], 50*time.Millisecond)
		require.WithinDuration(t, timed.StartAt.Add(plan.Step+giveUpAfter), s.asks[warmUpChecks+1000], 50*time.Millisecond)

		_, err = s.checker().Ramp(t.Context(), timed, func(Step) {})
		require.ErrorContains(t, err, "has passed")
	})
}

func TestAProberCountsEveryCheckOfAnOutageAsMissed(t *testing.T) {
	for _, fault := range endings[1:] {
		synctest.Test(t, func(t *testing.T) {
			s, registry := new(service), prometheus.NewRegistry()
			ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
			defer cancel()
			time.AfterFunc(30*time.Second, func() { s.fail(fault) })
			time.AfterFunc(60*time.Second, func() { s.fail("") })
			s.checker().Watch(ctx, 1, registry, slog.New(slog.DiscardHandler))

			families, err := registry.Gather()
			require.NoError(t, err)
			require.Equal(t, "regioncheck_probe_checks_total", families[0].GetName())
			counts := map[Ending]float64{}
			for _, metric := range families[0].GetMetric() {
				counts[Ending(metric.GetLabel()[1].GetValue())] = metric.GetCounter().GetValue()
			}
			require.Len(t, counts, len(endings))
			require.InDelta(t, 30, counts[fault], 1, fault)
			require.InDelta(t, 60, counts[OK], 2, fault)
		})
	}
}

func TestAStepsChecksComeAsACrowdsDo(t *testing.T) {
	const count = 100_000
	var last time.Duration
	var long int
	for at := range atRandom(count, count*time.Millisecond) {
		require.GreaterOrEqual(t, at, last)
		if at-last > time.Millisecond {
			long++
		}
		last = at
	}
	require.InDelta(t, count/math.E, long, count/50, "the gaps are exponential")
	require.LessOrEqual(t, last, count*time.Millisecond)
}

func TestARampThatIsStoppedSaysThatItFoundNoLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		report, err := new(service).checker().Ramp(ctx, plan, func(Step) { stop() })
		require.ErrorIs(t, err, errStopped)
		require.InDelta(t, plan.Rate, report.Held, 0)
	})
}

// A refusing service answers every ask with its code.
type refusing struct {
	*service
	code api.Code
}

func (r refusing) Challenge(context.Context, api.Ask) (*api.Challenge, error) {
	return nil, api.Refuse(r.code, "no")
}

func TestARampWithoutItsTenantOrKeyNamesTheSetup(t *testing.T) {
	for _, code := range []api.Code{api.CodeNotFound, api.CodeForbidden} {
		checker := new(service).checker()
		checker.Service = refusing{new(service), code}
		_, err := checker.Ramp(t.Context(), plan, func(Step) {})
		require.ErrorContains(t, err, "probe setup")
	}
}
