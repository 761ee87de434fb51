package state_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/worker/watch/excuse"
	"regioncheck/internal/worker/watch/modeltest"
	"regioncheck/internal/worker/watch/state"
)

func TestRandomHistoriesStayWithinTheModel(t *testing.T) {
	required := map[modeltest.Row]int{}
	// These found false silences after a return from a removal, and after a server got data.
	seeds := []uint64{444, 634, 782, 1901, 1967, 2584, 2588, 2933, 4375, 4514, 4831, 4877, 4950, 4986, 5041}
	for seed := range uint64(300) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			modeltest.Play(t, seed, &folded{t: t, nowMs: 1_800_000_000_000}, modeltest.Options{Sites: 2, Seconds: 1200, LookEvery: 3}, required)
		})
	}
	for _, row := range []modeltest.Row{
		modeltest.Outside, modeltest.NotAtSite, modeltest.Silent, modeltest.SlowData, modeltest.Assured, modeltest.Suspect, modeltest.Outage, modeltest.Unproven,
	} {
		assert.Positive(t, required[row], "no history had to be %s", row)
	}
}

// folded is a state.Server as the model plays it. Its outages are known as they happen.
type folded struct {
	t      *testing.T
	nowMs  int64
	server *state.Server
	terms  modeltest.Terms
	record excuse.Record

	confirmedMs int64
	slots       state.SlotCounts
}

func (f *folded) NowMs() int64 { return f.nowMs }

// Pass records some outages as refusals in the region, with this server's slots among them.
func (f *folded) Pass(ms int64, down bool) {
	all := f.record.All
	switch {
	case !down:
	case len(all) > 0 && all[len(all)-1].ToMs == f.nowMs:
		for i := range all {
			if all[i].ToMs == f.nowMs {
				all[i].ToMs += ms
			}
		}
	case f.nowMs%3 == 0:
		f.record.All = append(f.record.All,
			excuse.Excuse{Kind: excuse.Refusing, Region: "region", FromMs: f.nowMs, ToMs: f.nowMs + ms},
			excuse.Excuse{Kind: excuse.Down, Region: "region", Stamp: f.server.Terms.Enrolment, FromMs: f.nowMs, ToMs: f.nowMs + ms})
	default:
		f.record.All = append(f.record.All, excuse.Excuse{Kind: excuse.Down, FromMs: f.nowMs, ToMs: f.nowMs + ms})
	}
	f.nowMs += ms
}

func (f *folded) excusesOf(enrolment string) *state.Excuses {
	return state.NewExcuser(excuse.Record{All: slices.Clone(f.record.All)}).For("region", enrolment)
}

func (f *folded) excuses() *state.Excuses { return f.excusesOf(f.server.Terms.Enrolment) }

// catchUp moves the server on only when something happens to it, so that it passes stretches of every length.
func (f *folded) catchUp() {
	if f.terms.Removed {
		f.server.Wait(f.nowMs)
		return
	}
	f.server.Pass(f.nowMs, f.excuses(), func(s state.Stretch) {
		if s.State == api.StateConfirmed {
			f.confirmedMs += s.ToMs - s.FromMs
		}
	})
}

func askedOf(t modeltest.Terms) state.Asked {
	asked := state.Asked{Enrolment: fmt.Sprint("stamp ", t.Enrolment), Region: "region", Position: api.Point{Lat: 40 + float64(t.Site)}, Border: state.Hash{1 + byte(t.Border)}}
	if t.Data != 0 {
		asked.Data = fmt.Sprint("data ", t.Data)
	}
	return asked
}

func (f *folded) Set(next modeltest.Terms) modeltest.Terms {
	asked := askedOf(next)
	terms := state.Terms{Enrolment: asked.Enrolment, Key: "key", Region: asked.Region, Position: asked.Position, Data: asked.Data, IntervalMs: next.IntervalMs}
	if f.server == nil {
		f.server = state.New(terms, f.nowMs)
	} else {
		f.catchUp()
		f.edit(next, terms)
	}
	f.server.Redraw(state.Border{Hash: asked.Border})
	slots := state.SlotsOf(terms.Enrolment, time.Duration(terms.IntervalMs)*time.Millisecond)
	next.SlotMs, next.OffsetMs = slots.LengthMs, slots.OffsetMs
	f.terms = next
	return next
}

func (f *folded) edit(next modeltest.Terms, terms state.Terms) {
	old := f.server.Terms
	terms.ShortenedMs, terms.OldIntervalMs = old.ShortenedMs, old.OldIntervalMs
	if terms.IntervalMs < old.IntervalMs {
		terms.ShortenedMs, terms.OldIntervalMs = f.nowMs, old.IntervalMs
	}
	switch {
	case next.Removed:
		f.slots = f.slots.Plus(f.server.Remove(f.nowMs, f.excuses()))
	case next.Border == f.terms.Border:
		f.slots = f.slots.Plus(f.server.Edit(terms, f.excuses(), f.excusesOf(terms.Enrolment)))
	}
}

func (f *folded) Take(c modeltest.Check) {
	f.catchUp()
	v := &state.Verdict{Outcome: api.Inconclusive, Asked: askedOf(c.Asked), Cited: state.Citation{Challenge: fmt.Sprint(c.AtMs)}}
	reading := state.Reading{AtMs: f.nowMs, NearKm: 10, ExcessKm: 20}
	switch c.Result {
	case modeltest.Confirmed:
		v.Outcome = api.Confirmed
	case modeltest.Rejected:
		v.Outcome, v.Elsewhere, reading.ExcessKm = api.Rejected, true, 400
	case modeltest.Elsewhere:
		v.Elsewhere, reading.ExcessKm = true, 200
	case modeltest.Far:
		reading.ExcessKm = 4000
	case modeltest.Unheard:
		reading.ExcessKm, reading.Unreachable = 0, true
	case modeltest.LetDown:
		v.VerifiersDown, v.Spoiled, reading = true, true, state.Reading{}
	}
	v.Best, v.Second, v.Anchor, v.NearestKm = reading, reading, reading, reading.NearKm
	if c.MomentMs != 0 {
		v.Slot = &state.Answers{MomentMs: c.MomentMs, Slow: map[string]uint8{"a": 0, "b": 0}}
		switch {
		case c.Result == modeltest.LetDown:
			v.Slot.Slow = nil
		case c.Slow:
			v.Slot.Slow = map[string]uint8{"a": 4, "b": 4}
		}
		if c.Result == modeltest.Confirmed {
			v.Slot.Anchors = state.Witnesses{"a", "b"}
		}
	}
	f.slots = f.slots.Plus(f.server.Take(v, f.excuses()).Slots)
}

// Disturb stores the server, and loads it.
func (f *folded) Disturb(*rand.Rand) {
	f.catchUp()
	stored, err := json.Marshal(f.server)
	require.NoError(f.t, err)
	loaded := &state.Server{Terms: f.server.Terms}
	require.NoError(f.t, json.Unmarshal(stored, loaded))
	loaded.Redraw(f.server.Border)
	f.server = loaded
}

func (f *folded) Excuses() ([]excuse.Excuse, int64) { return f.record.All, f.nowMs }

func (f *folded) State() (api.ServerState, api.Cause) {
	standing := f.server.Standing(f.nowMs, f.excuses())
	return standing.State, standing.Cause
}

func (f *folded) Account() (int64, modeltest.Sampling) {
	f.catchUp()
	return f.confirmedMs, modeltest.Sampling(f.slots)
}
