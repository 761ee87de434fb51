package watch

// This file adds up a server's slots and distances, for one day and then for a row of a statement.

import (
	"maps"
	"math"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/worker/watch/compact"
	"regioncheck/internal/worker/watch/state"
)

// unbounded is the distance of a check that signed none.
const unbounded = math.MaxInt32

// measured is the part of an account that only measuringRules have.
//
// A slot belongs to the account in whose time it begins, which is before anyone knows its challenge. So no host can choose which
// slots count. One that spans midnight belongs to neither day.
type measured struct {
	// Slots are all that began. Clean and Slow are those that had a verdict.
	Slots, Clean, Slow int
	Runs               uncleanRuns
	// Checked says that it had a check. KmOutside is the least distance beyond the border that one signed.
	Checked   bool
	KmOutside int
}

func (m *measured) code(c *compact.Coder) {
	for _, count := range [...]*int{&m.Slots, &m.Clean, &m.Slow, &m.Runs.Long, &m.KmOutside} {
		compact.Int(c, count)
	}
	for _, ms := range [...]*int64{&m.Runs.Clean.FromMs, &m.Runs.Clean.ToMs, &m.Runs.Longest.FromMs, &m.Runs.Longest.ToMs} {
		c.Time(ms)
	}
	c.Bool(&m.Checked)
}

func (m *measured) addTime(slots state.Slots, next state.Stretch, midnightMs int64) {
	m.Slots += slots.Begun(next.FromMs, min(next.ToMs, midnightMs-slots.LengthMs+1))
}

// addSlot counts a slot only if it lies within the account's time.
func (m *measured) addSlot(slot state.AnsweredSlot, lengthMs int64, within span) {
	lasted := span{slot.StartMs, slot.StartMs + lengthMs}
	if slot.Clean {
		m.Runs.join(uncleanRuns{Clean: lasted}, lengthMs)
	}
	switch {
	case lasted.overlapMs(within) < lengthMs:
	case slot.Clean:
		m.Clean++
	default:
		m.Slow++
	}
}

func (m *measured) addDistance(j *record.Judgement) {
	km := unbounded
	if j.Within != nil {
		km = int(math.Ceil(j.MaxKmOutside))
	}
	if !m.Checked || km < m.KmOutside {
		m.KmOutside = km
	}
	m.Checked = true
}

// join takes in the next account's slots.
func (m *measured) join(next *measured, slotMs int64) {
	m.Slots += next.Slots
	m.Clean += next.Clean
	m.Slow += next.Slow
	m.Runs.join(next.Runs, slotMs)
}

// leastDistances has each day's, by the day's start. Delay can only enlarge a distance, so the least is the nearest to the truth.
// A day has several accounts if the server was edited in it.
type leastDistances map[int64]int

func (all leastDistances) add(day measuredDay) {
	if least, known := all[day.fromMs]; day.Checked && (!known || day.KmOutside < least) {
		all[day.fromMs] = day.KmOutside
	}
}

// worst is nil if some day's checks signed no distance, or there were none.
func (all leastDistances) worst() *int {
	km := slices.Collect(maps.Values(all))
	if len(km) == 0 || slices.Contains(km, unbounded) {
		return nil
	}
	return new(slices.Max(km))
}

// sampling leaves the runs to pointOutRuns. A single confirmation shows that over half of the data was inside, even if a verifier
// lied. One liar can make every slot clean, so without a confirmation they earn no bound.
func (m *measured) sampling(confirmed, guessable bool) *api.Sampling {
	perMille := 1000
	if confirmed && !guessable {
		perMille = min(state.UnnoticedPerMille(m.Slots, m.Clean), 500)
	}
	return &api.Sampling{
		Slots: m.Slots, Clean: m.Clean, Slow: m.Slow, Missed: max(0, m.Slots-m.Clean-m.Slow),
		UnnoticedPercent: (perMille + 9) / 10, UnnoticedPerMille: perMille,
	}
}

// pointOutRuns gives rows that gapsOf has numbered their long runs of slots with none clean. A run goes on through a server's
// edits and gaps, or a host could cut it into short ones. It is given to the row in which it ends.
func pointOutRuns(rows []*row) {
	var open openRun
	for i, r := range rows {
		if i > 0 && r.Number != rows[i-1].Number {
			open.end()
		}
		if r.Sampling == nil || !r.parts[0].isMeasured() {
			continue
		}
		fromMs, toMs := r.From.UnixMilli(), r.To.UnixMilli()
		if r.runs.Clean == (span{}) {
			open.add(r, span{fromMs, toMs})
			continue
		}
		open.add(r, span{fromMs, r.runs.Clean.FromMs})
		open.end()
		noteRuns(r.Sampling, r.runs.Long, r.runs.Longest.FromMs, r.runs.Longest.ToMs-r.runs.Longest.FromMs)
		open.add(r, span{r.runs.Clean.ToMs, toMs})
	}
	open.end()
}

// An openRun is a server's time with data since its last clean slot. It has reached the row last.
type openRun struct {
	last             *row
	fromMs, lastedMs int64
	slots            float64
}

func (o *openRun) add(r *row, next span) {
	ms := next.ToMs - next.FromMs
	if ms <= 0 {
		return
	}
	if o.last == nil {
		o.fromMs = next.FromMs
	}
	o.last = r
	o.lastedMs += ms
	o.slots += float64(ms) / float64(r.slotMs())
}

func (o *openRun) end() {
	if o.slots >= api.UncleanRun {
		noteRuns(o.last.Sampling, 1, o.fromMs, o.lastedMs)
	}
	*o = openRun{}
}

// noteRuns adds some long runs to a row. It is given the longest of them.
func noteRuns(s *api.Sampling, count int, fromMs, lastedMs int64) {
	s.UncleanRuns += count
	if count > 0 && lastedMs > s.LongestUncleanMs {
		s.LongestUncleanFrom = instant(fromMs)
		s.LongestUncleanMs = lastedMs
	}
}

// uncleanRuns are the times between some clean slots.
type uncleanRuns struct {
	// Clean lasts from the first clean slot to the last, and is zero if there is none.
	Clean span
	// Long counts the runs of api.UncleanRun slots or more.
	Long    int
	Longest span
}

// join takes in later ones.
func (r *uncleanRuns) join(next uncleanRuns, slotMs int64) {
	switch {
	case next.Clean == span{}:
		return
	case r.Clean == span{}:
		*r = next
		return
	}
	between := span{r.Clean.ToMs, next.Clean.FromMs}
	if between.ToMs-between.FromMs >= api.UncleanRun*slotMs {
		r.Long++
	}
	for _, each := range [...]span{between, next.Longest} {
		if each.ToMs-each.FromMs > r.Longest.ToMs-r.Longest.FromMs {
			r.Longest = each
		}
	}
	r.Long += next.Long
	r.Clean.ToMs = max(r.Clean.ToMs, next.Clean.ToMs)
}

// excusedSlots are those that releases up to 0.7.0 counted, which left out any that they excused. Counted includes the Slow and the Missed.
type excusedSlots struct {
	Counted int `json:"counted,omitzero"`
	Slow    int `json:"slow,omitzero"`
	Missed  int `json:"missed,omitzero"`
}

func (c excusedSlots) plus(d excusedSlots) excusedSlots {
	return excusedSlots{c.Counted + d.Counted, c.Slow + d.Slow, c.Missed + d.Missed}
}

// sampling repeats what those releases signed. They gave credit for many slots only to a server that was never flagged in them.
// A row is doubtful if it was, or if it has time whose slots nobody counted. Only its confirmation then gives a bound.
func (c excusedSlots) sampling(proven, doubtful bool) *api.Sampling {
	s := &api.Sampling{Slots: c.Counted, Slow: c.Slow, Missed: c.Missed}
	switch {
	case !proven:
		s.UnnoticedPercent = 100
	case doubtful || c.Counted < 24:
		s.UnnoticedPercent = 50
	case c.Counted < 576:
		s.UnnoticedPercent = 5
	default:
		s.UnnoticedPercent = 1
	}
	return s
}
