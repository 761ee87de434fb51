package evidence_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/geo"
	"regioncheck/internal/protocol/record/recordtest"
)

// The verifiers of recordtest see the first.
const homeAddress, otherAddress = "192.0.2.1", "192.0.2.2"

const checkTime = 80 * time.Millisecond

// A bettor has a session, whose checks a test steers.
type bettor struct {
	*evidence.Session
	t *testing.T

	mu       sync.Mutex
	at       geo.Point
	failure  func(api.Ask) error
	replay   *api.Verdict
	asks     []api.Ask
	verdicts []*api.Verdict
}

func newBettor(t *testing.T, s *service) *bettor {
	t.Helper()
	b := &bettor{t: t, at: recordtest.Denver, failure: func(api.Ask) error { return nil }}
	elsewhere := wager
	elsewhere.SubjectKey, elsewhere.AnySubjectKey = &s.Verifiers[0].Key, false
	colorado := elsewhere
	elsewhere.Region = "US-NJ"
	var err error
	b.Session, err = evidence.NewSession(evidence.SessionConfig{
		Gate: &evidence.Gate{Keys: s.keys}, Wants: []evidence.Want{elsewhere, colorado}, NearKm: 500, Previous: evidence.NoStore(),
		Check: func(_ context.Context, ask api.Ask) (*api.Verdict, error) {
			time.Sleep(checkTime)
			b.mu.Lock()
			defer b.mu.Unlock()
			b.asks = append(b.asks, ask)
			if err := b.failure(ask); err != nil || b.replay != nil {
				return b.replay, err
			}
			b.verdicts = append(b.verdicts, s.save(s.decided(b.at, withDevice(b.at))))
			return b.verdicts[len(b.verdicts)-1], nil
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		b.Close()
		time.Sleep(time.Second)
	})
	require.Equal(t, "confirmed after a check", b.bet(homeAddress))
	return b
}

func (b *bettor) bet(address string) string {
	began := time.Now()
	found, err := b.Locate(b.t.Context(), address)
	switch {
	case err != nil:
		return err.Error()
	case time.Since(began) > 0:
		return string(found.Result) + " after a check"
	}
	return string(found.Result)
}

func (b *bettor) with(use func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	use()
}

func (b *bettor) failWith(err error) {
	b.with(func() { b.failure = func(api.Ask) error { return err } })
}

func (b *bettor) triggers() (triggers []api.Trigger) {
	b.with(func() {
		for _, ask := range b.asks {
			triggers = append(triggers, ask.Trigger)
		}
	})
	return triggers
}

func TestWithASessionNoWagerWaitsForACheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBettor(t, newService(t))
		for range 300 {
			time.Sleep(47 * time.Second)
			require.Equal(t, "confirmed", b.bet(homeAddress))
		}
		b.Close()
		time.Sleep(time.Second)
		triggers := b.triggers()
		var gaps []float64
		for i, ask := range b.asks[1:] {
			assert.Equal(t, []any{b.verdicts[i].Token, []string{"US-NJ", "US-CO"}}, []any{ask.Previous, ask.Regions})
			gaps = append(gaps, b.verdicts[i+1].SavedAt.Sub(b.verdicts[i].SavedAt).Seconds())
		}
		assert.InDelta(t, 76, slices.Max(gaps)-slices.Min(gaps), 16, "the timers are spread")
		time.Sleep(time.Hour)
		assert.Equal(t, evidence.ErrSessionClosed.Error(), b.bet(homeAddress))
		assert.Equal(t, triggers, b.triggers())
		assert.Equal(t, []api.Trigger{api.TriggerSignIn, api.TriggerTimer}, slices.Compact(triggers))
	})
}

func TestASessionChecksOnceWhenTheAddressChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBettor(t, newService(t))
		var bets sync.WaitGroup
		for range 5 {
			bets.Go(func() { assert.Equal(t, "neither after a check", b.bet(otherAddress)) })
		}
		bets.Wait()
		assert.Equal(t, []api.Trigger{api.TriggerSignIn, api.TriggerAddressChange}, b.triggers())
		assert.Equal(t, "confirmed after a check", b.bet(homeAddress), "the first pass is gone")
	})
}

func TestASessionDropsAPassOnceALaterCheckFails(t *testing.T) {
	outside := api.Refuse(api.CodeOutsideRegions, "outside")
	for answer, spoil := range map[string]func(*bettor){
		"neither after a check": func(b *bettor) { b.with(func() { b.at = recordtest.Cheyenne }) },
		outside.Error():         func(b *bettor) { b.failWith(outside) },
		"the app is silent":     func(b *bettor) { b.failWith(errors.New("the app is silent")) },
		"or a later one":        func(b *bettor) { b.with(func() { b.replay = b.verdicts[0] }) },
	} {
		synctest.Test(t, func(t *testing.T) {
			timed, told := newBettor(t, newService(t)), newBettor(t, newService(t))
			spoil(timed)
			spoil(told)
			_, _ = told.Recheck(t.Context(), homeAddress, api.TriggerMovement)
			assert.Contains(t, told.bet(homeAddress), answer)
			time.Sleep(280 * time.Second)
			assert.Contains(t, timed.bet(homeAddress), answer)
		})
	}
}

func TestAPassOutlastsRetryLaterButNotItsOwnLife(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBettor(t, newService(t))
		b.failWith(api.RetryLater(api.CodeOverloaded, 10*time.Second, "full"))
		time.Sleep(299 * time.Second)
		assert.Equal(t, "confirmed", b.bet(homeAddress))
		time.Sleep(time.Second)
		assert.Contains(t, b.bet(homeAddress), "full")
		time.Sleep(time.Hour)
		assert.InDelta(t, 10, len(b.triggers()), 6, "it waits as it is told, and gives up with the pass")
	})
}

func TestASessionGoesOnWithoutAPreviousVerdictThatIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBettor(t, newService(t))
		b.failure = func(ask api.Ask) error {
			if ask.Previous == b.verdicts[0].Token {
				return api.Refuse(api.CodeBadPrevious, "revoked")
			}
			return nil
		}
		_, err := b.Recheck(t.Context(), homeAddress, api.TriggerMovement)
		require.NoError(t, err)
	})
}

func TestACheckThatBeganBeforeTheNewsBringsNoPassBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBettor(t, newService(t))
		go func() { _, _ = b.Recheck(t.Context(), homeAddress, api.TriggerTimer) }()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), checkTime/2)
		defer cancel()
		_, err := b.Recheck(ctx, homeAddress, api.TriggerMovement)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.Sleep(checkTime)
		b.with(func() { b.at = recordtest.Cheyenne })
		assert.Equal(t, "neither after a check", b.bet(homeAddress))
	})
}
