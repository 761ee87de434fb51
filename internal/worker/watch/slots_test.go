package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/worker/watch/state"
)

func slotsOf(s *server) state.Slots { return state.SlotsOf(s.Stamp, s.Interval()) }

func TestOnlyAServerWithDataWaitsForItsSlot(t *testing.T) {
	r := newRig(t)
	r.enrol("keyed", "db")
	r.setData("db", commitment(1).String())
	challenges := func(name string) int {
		s, _ := servers.Get(r.Catalog.Snapshot(), scoped(cobalt, name))
		r.nowMs.Store(slotsOf(s).Start(slotsOf(s).At(r.NowMs()) + 1))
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

// askSlot asks for the challenge of the server "db", and returns its date.
func (r *rig) askSlot() (time.Time, error) {
	issued, _, err := r.issue(r.t.Context(), serversOf(r.Catalog.Snapshot(), cobalt)["db"], &api.AgentAsk{Tenant: cobalt, NowMs: r.NowMs()})
	if err != nil {
		return time.Time{}, err
	}
	return issued.ExpiresAt, nil
}

// answerSlots plays an agent that answers each challenge of the server "db" once.
func (r *rig) answerSlots(d time.Duration) {
	const step = 500 * time.Millisecond
	for range d / step {
		if date, err := r.askSlot(); err == nil && !date.Equal(r.answered) {
			r.answered = date
			r.check("db", attempt{terms: r.asked("db")})
		}
		r.fail(step)
		require.NoError(r.t, r.uptimeRecorder.tick(r.t.Context()))
	}
}

func TestAChangeOfTermsFlagsNoServerAtTheShortestInterval(t *testing.T) {
	for name, change := range map[string]func(*rig, int){
		"border": func(r *rig, i int) { r.draw(1 + i%2) },
		"fresh_seconds": func(r *rig, i int) {
			require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
				catalog.Tenants.Put(tx, cobalt, catalog.Tenant{FreshSeconds: uint32(200 + i)})
				return nil
			}))
		},
	} {
		r := newRig(t)
		fromMs := r.NowMs()
		r.enrol("db")
		r.change("db", api.ServerChange{Data: commitment(1).String(), IntervalSeconds: 5})
		for i := range 10 {
			r.answerSlots(17 * time.Second)
			change(r, i)
		}
		r.answerSlots(17 * time.Second)
		statement := r.stated("", fromMs)
		assert.Empty(t, statement.Incidents, name)
		assert.Empty(t, statement.Outages, name)

		for i := range 60 {
			change(r, i)
			r.fail(time.Second)
			require.NoError(t, r.uptimeRecorder.tick(t.Context()))
		}
		assert.Equal(t, "silent stopped", r.state("db"), "changes in a row do not hide a stopped agent")
	}
}
