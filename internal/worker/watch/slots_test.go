package watch

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
)

func TestASlotHasOneChallengeAtAMomentThatNoAnswerForetells(t *testing.T) {
	for _, seconds := range []int{5, 60, 300, 3600} {
		s := &server{Stamp: "stamp", Server: api.Server{Placement: api.Placement{IntervalSeconds: seconds}}}
		times, moments := slotsOf(s), map[int64]bool{}
		for slot := int64(1e5); slot < 1e5+30; slot++ {
			dates := map[int64]bool{}
			for now := times.start(slot); now < times.start(slot+1); now += api.SlotPoll(s.Interval()).Milliseconds() {
				issuedMs, left, err := due(s, []byte("secret"), now, now)
				if problem, refused := errors.AsType[*api.Problem](err); refused {
					if len(dates) == 0 {
						require.Equal(t, api.SlotPoll(s.Interval()), problem.RetryAfter())
					}
					continue
				}
				dates[issuedMs], moments[issuedMs-times.start(slot)] = true, true
				assert.Equal(t, times.start(slot+1), now+left.Milliseconds())
				assert.Less(t, issuedMs, now, "it expires before any of its passes")
				assert.Greater(t, issuedMs+lifeMs, now+3000)

				other, _, _ := due(s, []byte("another secret"), now, now)
				assert.NotEqual(t, issuedMs, other)
				_, _, err = due(s, []byte("secret"), issuedMs, now)
				require.Error(t, err, "an ask from before the moment")
			}
			require.Len(t, dates, 1)
		}
		assert.Greater(t, len(moments), 25)
	}
}

func TestOnlyAServerWithDataWaitsForItsSlot(t *testing.T) {
	r := newRig(t)
	r.enrol("keyed", "db")
	r.setData("db", commitment(1).String())
	challenges := func(name string) int {
		s, _ := servers.Get(r.Catalog.Snapshot(), scoped(cobalt, name))
		r.nowMs.Store(slotsOf(s).start(slotsOf(s).at(r.NowMs()) + 1))
		seen := map[time.Time]bool{}
		for range interval / time.Second {
			if issued, _, err := r.issue(t.Context(), s, &api.AgentAsk{Tenant: cobalt, NowMs: r.NowMs()}); err == nil && issued.ExpiresAt.IsZero() {
				seen[instant(r.NowMs())] = true
			} else if err == nil {
				seen[issued.ExpiresAt] = true
			}
			r.fail(time.Second)
		}
		return len(seen)
	}
	assert.Equal(t, 2, challenges("db"))
	assert.Equal(t, 60, challenges("keyed"))
}
