package watch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/wire"
)

// A slot that is slow or missed adds slowPoints to a server's score, and a clean one takes a point off. The server is
// flagged when its score reaches flagPoints, and stays so until the score is back at zero. tally_test.go works out the
// chances that follow, and docs/data.md gives them.
const (
	slowPoints = 3
	flagPoints = 54
)

// tally is what a server's slots have shown of its data.
type tally struct {
	// Witnesses are the verifiers whose slow answers count in its next slot: the two best anchors of its last
	// confirmation. They are fixed beforehand, so that a host cannot submit whichever reports were lucky.
	Witnesses [2]string `json:"witnesses,omitzero"`
	// Slot is the last one that was dealt with. It is numbered among slots of LengthMs, in that Epoch of the ledger's time.
	Slot     int64  `json:"slot,omitzero"`
	LengthMs int64  `json:"length_ms,omitzero"`
	Epoch    uint64 `json:"epoch,omitzero"`
	// Reached is the latest that was dealt with before the ledger's time was last set back.
	Reached int64 `json:"reached,omitzero"`
	Points  int   `json:"points,omitzero"`
	Flagged bool  `json:"flagged,omitzero"`
	// Troubled is the part of Points that is from slots which an outage touched.
	Troubled int `json:"troubled,omitzero"`
	// LearnsMs is when the agent must have learnt of an edit that changed its slots. A slot that begins earlier cannot be
	// missed. It takes no point off either, or a host would submit only the lucky ones. A challenge from well after the
	// edit, which was made at EditedMs, tells the agent sooner.
	LearnsMs int64 `json:"learns_ms,omitzero"`
	EditedMs int64 `json:"edited_ms,omitzero"`
	// Inherited is the part of Points that is from other commitments, and Former has their scores. If there was no room for
	// one, no slot takes a point off until clean slots could have cleared it, which is at HeldUntilMs.
	Inherited   int           `json:"inherited,omitzero"`
	Former      []formerScore `json:"former,omitempty"`
	HeldUntilMs int64         `json:"held_until_ms,omitzero"`
}

// slotCounts are of the slots that were not excused. Counted includes the Slow and the Missed.
type slotCounts struct {
	Counted int `json:"counted,omitzero"`
	Slow    int `json:"slow,omitzero"`
	Missed  int `json:"missed,omitzero"`
}

func (c slotCounts) plus(d slotCounts) slotCounts {
	return slotCounts{c.Counted + d.Counted, c.Slow + d.Slow, c.Missed + d.Missed}
}

// add takes in one more of the server's verdicts, and the slots that it missed before that one.
func (t *tally) add(s *server, rec *record.Record, down downtime) (counts slotCounts) {
	terms, times := &rec.Challenge, slotsOf(s)
	slot := times.at(terms.IssuedMs + leadMs)
	comparable := t.LengthMs == times.lengthMs
	// No verdict is overtaken by more than lateMs. Such a slot is from an edit that was counted at a time from wrong clocks.
	overtaken := slot < t.Slot && t.Epoch == terms.Epoch && times.start(t.Slot) <= terms.IssuedMs+lateMs
	switch {
	case !terms.Slot, comparable && (slot == t.Slot || overtaken):
		return counts
	case !comparable:
		t.LearnsMs, t.Reached = 0, 0
	case slot < t.Slot:
		t.LearnsMs, t.HeldUntilMs, t.Reached = 0, 0, max(t.Reached, t.Slot)
	case t.Epoch == terms.Epoch:
		counts = t.miss(t.missedBefore(slot, times, down))
	default: // Time that a new epoch skips is an outage, unless it had passed once already.
		t.Slot = max(t.Slot, t.Reached)
		counts = t.miss(t.missedBefore(slot, times, down))
	}
	t.Slot, t.LengthMs, t.Epoch = slot, times.lengthMs, terms.Epoch
	excused := times.start(slot) <= t.LearnsMs
	if terms.IssuedMs > t.EditedMs+lifeMs { // By then every coordinator knew of the edit.
		t.LearnsMs, t.EditedMs = 0, 0
	}

	slow := slowAt(t.Witnesses, rec)
	if rec.Judgement.Outcome == api.Confirmed {
		if t.Witnesses = bestAnchors(rec); len(slow) == 0 {
			slow = slowAt(t.Witnesses, rec)
		}
	}
	if down.between(times.start(slot), terms.IssuedMs+leadMs+1) > 0 {
		t.addTroubled(rec)
		return counts
	}
	if len(slow) == 0 {
		return counts
	}
	points := pointsFor(slow)
	if points <= 0 && excused {
		return counts
	}
	if counts.Counted++; points > 0 {
		counts.Slow++
	}
	if points > 0 || terms.IssuedMs >= t.HeldUntilMs {
		t.score(points)
	}
	return counts
}

// addTroubled takes in a slot that an outage touched. It could have been missed at no cost, and a host may submit only the
// lucky ones. So it earns no credit, and takes off only what such slots have added. But no confirmation goes unscored, or a host
// that brings outages about would stay confirmed. Only its anchors' signed counts are used, as the outage may have cost reports.
func (t *tally) addTroubled(rec *record.Record) {
	slow := slowAt(bestAnchors(rec), rec)
	if rec.Judgement.Outcome != api.Confirmed || len(slow) == 0 {
		return
	}
	if points := pointsFor(slow); points > 0 || t.Troubled > 0 && rec.Challenge.IssuedMs >= t.HeldUntilMs {
		others := t.Points - t.Troubled
		t.score(points)
		t.Troubled = t.Points - others
	}
}

// missedBefore counts the slots since the last verdict that the server could have answered, up to but not including one.
func (t *tally) missedBefore(slot int64, times slots, down downtime) int64 {
	return times.missed(max(t.Slot, times.at(t.LearnsMs)), slot, down)
}

// miss scores slots without a verdict. They do not count against a server that was never confirmed.
func (t *tally) miss(count int64) slotCounts {
	if t.Witnesses[0] == "" {
		return slotCounts{}
	}
	t.score(int(count) * slowPoints)
	return slotCounts{Counted: int(count), Missed: int(count)}
}

// stop scores the slots that were missed before an edit ended them. The slot that the edit cuts short is one of them
// unless it has a verdict, since the host may have seen its challenge and made the edit to get another.
func (t *tally) stop(s *server, nowMs int64, down downtime) (counts slotCounts) {
	times := slotsOf(s)
	if slot := times.at(nowMs); t.LengthMs == times.lengthMs && slot > t.Slot {
		missed := t.missedBefore(slot, times, down)
		if down.between(times.start(slot), nowMs) == 0 {
			missed++
		}
		counts = t.miss(missed)
	}
	t.LengthMs = 0
	return counts
}

// restart goes on with the slots of the server's next version. Its agent may sleep until its next check was due.
func (t *tally) restart(old, next *server, nowMs int64) {
	if next.Data == "" || t.Witnesses[0] == "" {
		return
	}
	wakesMs := nowMs + old.Interval().Milliseconds()
	if was := slotsOf(old); old.Data != "" {
		wakesMs = was.start(was.at(nowMs)+1) + api.SlotPoll(old.Interval()).Milliseconds()
	}
	times := slotsOf(next)
	t.Slot, t.LengthMs, t.Reached = times.at(nowMs)-1, times.lengthMs, 0
	if t.LearnsMs, t.EditedMs = max(t.LearnsMs, wakesMs), nowMs; next.Interval() < old.Interval() {
		t.LearnsMs = min(t.LearnsMs, nowMs+max(learnsMs, next.Interval().Milliseconds()))
	}
}

func (t *tally) score(points int) {
	add := func(to int) int { return min(max(to+points, 0), flagPoints) }
	own, untroubled := add(t.Points-t.Inherited), add(t.Points-t.Troubled)
	t.Points = add(t.Points)
	t.Inherited, t.Troubled = t.Points-own, t.Points-untroubled
	t.Flagged = t.Points == flagPoints || t.Flagged && t.Points > 0
}

// pointsFor scores a slot by the number of slow answers that each witness saw. A busy disk or a lying verifier spoils one
// exchange, but data that has been moved slows all of them. So a slot is slow if both witnesses saw a slow answer. If
// only one witness took part, it must have seen at least two.
func pointsFor(slow []uint8) int {
	switch fewest := slices.Min(slow); {
	case fewest == 0:
		return -1
	case fewest == 1 && len(slow) == 1:
		return 0
	}
	return slowPoints
}

// slowAt returns the number of slow answers at each witness that was picked and healthy. If a witness's report is missing,
// all of its answers count as slow.
func slowAt(witnesses [2]string, rec *record.Record) (slow []uint8) {
	for i, m := range rec.Measurements {
		if !slices.Contains(witnesses[:], rec.Challenge.Picks[i].Verifier) || m.Health != "" {
			continue
		}
		if report, counted := countingReport(m); counted {
			slow = append(slow, report.Slow)
		} else if m.Discard != api.DiscardPaused && m.Discard != api.DiscardClockJumped {
			slow = append(slow, math.MaxUint8)
		}
	}
	return slow
}

func countingReport(m record.Measurement) (wire.Report, bool) {
	report, valid := m.ValidReport()
	return report, valid && m.Discard == "" && report.Limit > 0
}

// bestAnchors returns the two verifiers, of those whose discs lay inside the region, that had the most time to spare.
func bestAnchors(rec *record.Record) (names [2]string) {
	const roundingKm = 1
	var anchors []wire.Report
	spare := func(r wire.Report) time.Duration { return r.Limit - r.RTT }
	for _, m := range rec.Measurements {
		if r, counted := countingReport(m); counted && judge.RadiusKm(spare(r), rec.Challenge.Speed, roundingKm) >= dataproof.MarginKm {
			anchors = append(anchors, r)
		}
	}
	slices.SortStableFunc(anchors, func(a, b wire.Report) int { return cmp.Compare(spare(b), spare(a)) })
	for i := range min(len(anchors), len(names)) {
		names[i] = anchors[i].Verifier
	}
	return names
}

// unnoticedPercent is the least share of its data that a host cannot have kept far outside through so many counted
// slots, 99 times in 100, without a flag. With few, it is the share that a single check catches.
func unnoticedPercent(counted int) int {
	switch {
	case counted >= 576:
		return 1
	case counted >= 24:
		return 5
	}
	return 50
}
