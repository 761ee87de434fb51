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
			modeltest.Play(t, seed, &folded{t: t, nowMs: 1_800_000_000_000, times: modeltest.Times{}}, modeltest.Options{Sites: 2, Seconds: 1200, LookEvery: 3}, required)
		})
	}
	for _, row := range []modeltest.Row{
		modeltest.Outside, modeltest.NotAtSite, modeltest.Silent, modeltest.SlowData, modeltest.Assured, modeltest.Suspect, modeltest.Outage, modeltest.Unproven,
	} {
		assert.Positive(t, required[row], "no history had to be %s", row)
	}
}

func TestNoEditChangesWhatIsSignedOfAServerAbroad(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			options := modeltest.Options{Sites: 2, Seconds: 600, LookEvery: 7, Evasive: true}
			modeltest.Play(t, seed, &folded{t: t, nowMs: 1_800_000_000_000, times: modeltest.Times{}}, options, map[modeltest.Row]int{})
		})
	}
}

// folded is a state.Server as the model plays it. Its outages are known as they happen.
type folded struct {
	t      *testing.T
	nowMs  int64
	server *state.Server
	terms  modeltest.Terms
	record state.OutageRecord

	times modeltest.Times
	slots modeltest.Sampling
}

func (f *folded) NowMs() int64 { return f.nowMs }

func (f *folded) Pass(ms int64, down bool) {
	switch all := f.record.All; {
	case !down:
	case len(all) > 0 && all[len(all)-1].ToMs == f.nowMs:
		all[len(all)-1].ToMs += ms
	default:
		f.record.All = append(f.record.All, state.Outage{FromMs: f.nowMs, ToMs: f.nowMs + ms})
	}
	f.nowMs += ms
}

func (f *folded) outagesOf(enrolment string) *state.Outages {
	return state.NewOutageIndex(state.OutageRecord{All: slices.Clone(f.record.All)}).For("region", enrolment)
}

func (f *folded) outages() *state.Outages { return f.outagesOf(f.server.Terms.Enrolment) }

// catchUp moves the server on only when something happens to it, so that it passes stretches of every length.
func (f *folded) catchUp() {
	if f.terms.Removed {
		f.server.Wait(f.nowMs)
		return
	}
	f.server.Pass(f.nowMs, func(s state.Stretch) {
		f.slots.Slots += f.server.Terms.Slots().Begun(s.FromMs, s.ToMs)
		f.times[s.State] += s.ToMs - s.FromMs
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
	terms := state.Terms{Enrolment: asked.Enrolment, Key: "key", Region: asked.Region, Position: asked.Position, Data: asked.Data, IntervalMs: next.IntervalMs, EditedMs: f.nowMs}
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
		f.server.Remove(f.nowMs, f.outages())
	case next.Border == f.terms.Border:
		f.server.Edit(terms, f.outages(), f.outagesOf(terms.Enrolment))
	}
}

func (f *folded) Take(c modeltest.Check) {
	f.catchUp()
	v := &state.Verdict{Outcome: api.Inconclusive, Asked: askedOf(c.Asked), FollowUp: c.FollowUp, Cited: state.Citation{Challenge: fmt.Sprint(c.AtMs)}}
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
			v.Slot = &state.Answers{MomentMs: c.MomentMs}
		case c.Slow:
			v.Slot.Slow = map[string]uint8{"a": 4, "b": 4}
		}
		if c.Result == modeltest.Confirmed {
			v.Slot.Anchors = state.Witnesses{"a", "b"}
		}
	}
	f.server.Rejudge = rejectsAll
	switch slot := f.server.Take(v, f.outages()).Slot; {
	case slot == nil:
	case slot.Clean:
		f.slots.Clean++
	default:
		f.slots.Slow++
	}
}

func rejectsAll(state.Proof) (outside, known bool) { return true, true }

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

func (f *folded) Outages() (all []modeltest.Downtime, knownMs int64) {
	for _, o := range f.record.All {
		all = append(all, modeltest.Downtime{FromMs: o.FromMs, ToMs: o.ToMs})
	}
	return all, f.nowMs
}

func (f *folded) State() (api.ServerState, api.Cause) {
	f.server.Rejudge = rejectsAll
	standing := f.server.Standing(f.nowMs, f.outages())
	return standing.State, standing.Cause
}

func (f *folded) Account() (modeltest.Times, modeltest.Sampling) {
	f.catchUp()
	return f.times, f.slots
}
