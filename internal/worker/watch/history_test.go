package watch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/worker/watch/modeltest"
	"regioncheck/internal/worker/watch/state"
)

func TestRandomHistoriesOfTheWholeServiceStayWithinTheModel(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			cryptotest.SetGlobalRandom(t, seed) // Stamps decide where slots begin.
			r := newRig(t)
			r.draw(1)
			r.fail(24*time.Hour - 5*time.Minute)
			whole := &wholeService{rig: r, firstMs: r.NowMs(), asked: map[[3]int]func(*challenge.Terms){}}
			modeltest.Play(t, seed, whole, modeltest.Options{Sites: 1, Seconds: 600, LookEvery: 7, DayEnds: 8}, map[modeltest.Row]int{})
		})
	}
}

// wholeService is the server "a" as the model plays it: with signed verdicts, the record of uptime, stored days, and dates that step.
type wholeService struct {
	rig     *rig
	terms   modeltest.Terms
	asked   map[[3]int]func(*challenge.Terms)
	firstMs int64
}

func (w *wholeService) NowMs() int64 { return w.rig.Catalog.SteadyMs() }

func (w *wholeService) Pass(ms int64, down bool) {
	w.rig.nowMs.Add(ms)
	if !down {
		require.NoError(w.rig.t, w.rig.uptimeRecorder.tick(w.rig.t.Context()))
	}
}

func keyOf(t modeltest.Terms) [3]int { return [3]int{t.Enrolment, t.Data, t.Border} }

func (w *wholeService) Set(next modeltest.Terms) modeltest.Terms {
	r, was := w.rig, w.terms
	switch w.terms = next; {
	case next.Removed:
		r.remove("a")
		return next
	case next.Border != was.Border:
		r.draw(1 + next.Border)
	default:
		s := api.Server{Name: "a", Placement: denver, Key: r.key("a").Public().String(), Data: api.NoData}
		s.IntervalSeconds = int(next.IntervalMs / 1000)
		s.Position.Lat += float64(next.Enrolment) / 1e5
		if next.Data != 0 {
			s.Data = commitment(byte(next.Data)).String()
		}
		_, err := r.tenant.Enrol(r.t.Context(), []api.Server{s})
		require.NoError(r.t, err)
	}
	w.asked[keyOf(next)] = r.asked("a")
	slots := state.SlotsOf(r.edited().Stamp, r.edited().Interval())
	next.SlotMs, next.OffsetMs = slots.LengthMs, slots.OffsetMs
	return next
}

func (w *wholeService) Take(c modeltest.Check) {
	r := w.rig
	a := map[modeltest.Result]attempt{
		modeltest.Rejected: casper, modeltest.Elsewhere: cheyenne, modeltest.Far: distant, modeltest.Unheard: firewalled,
		modeltest.LetDown: {lost: slices.Repeat([]api.Discard{api.DiscardDown}, len(r.colorado.Verifiers))},
	}[c.Result]
	a.terms = func(terms *challenge.Terms) {
		w.asked[keyOf(c.Asked)](terms)
		terms.VerifiersDown = c.Result == modeltest.LetDown
		if c.MomentMs != 0 {
			terms.Slot, terms.Epoch, terms.IssuedMs = true, r.Now().Epoch, c.MomentMs-w.NowMs()+r.NowMs()-state.LeadMs
		}
	}
	a.lie = func(_ int, report *wire.Report) {
		if c.MomentMs != 0 {
			report.Limit = 2 * time.Millisecond
		}
		if c.MomentMs != 0 && c.Slow {
			report.Slow = 4
		}
	}
	outcome := r.check("a", a)
	require.Equal(r.t, c.Result == modeltest.Confirmed, outcome == api.Confirmed)
	require.Equal(r.t, c.Result == modeltest.Rejected, outcome == api.Rejected)
}

// Disturb steps the date, stores the progress, or has a new coordinator begin from what is stored.
func (w *wholeService) Disturb(random *rand.Rand) {
	r := w.rig
	switch random.IntN(3) {
	case 0:
		steps := []time.Duration{time.Minute, time.Hour, 25 * time.Hour}
		r.step(steps[random.IntN(len(steps))] * time.Duration(2*random.IntN(2)-1))
	case 1:
		require.NoError(r.t, StoreProgress(r.t.Context(), r.coordinator().Config))
	default:
		r.state("a")
	}
}

func (w *wholeService) Outages() (all []modeltest.Downtime, knownMs int64) {
	record := outageRecordOf(w.rig.Catalog.Snapshot(), cobalt, w.NowMs())
	for _, o := range record.All {
		all = append(all, modeltest.Downtime{FromMs: o.FromMs, ToMs: o.ToMs})
	}
	return all, record.KnownMs
}

func (w *wholeService) State() (api.ServerState, api.Cause) {
	status, err := w.rig.status(w.rig.t.Context(), cobalt)
	require.NoError(w.rig.t, err)
	return status.Servers[0].State, status.Servers[0].Cause
}

// Account sets the date ahead of any that there has been, so that one statement has them all.
func (w *wholeService) Account() (times modeltest.Times, slots modeltest.Sampling) {
	const day = 24 * time.Hour
	times = modeltest.Times{}
	w.rig.step(20 * day)
	for _, row := range w.rig.stated("", instant(w.firstMs).Add(-20*day).Truncate(day).UnixMilli()).Servers {
		for in, ms := range row.StateMs {
			times[in] += ms
		}
		if row.Sampling != nil {
			slots.Slots += row.Sampling.Slots
			slots.Slow += row.Sampling.Slow
			slots.Clean += row.Sampling.Clean
		}
	}
	return times, slots
}
