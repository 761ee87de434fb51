package state

import (
	"slices"

	"regioncheck/api"
)

// A slot that is slow or missed adds SlowPoints to a server's score, and a clean one takes a point off. The server is
// flagged when its score reaches FlagPoints, and stays so until the score is back at zero. score_test.go works out the
// chances that follow, and docs/data.md gives them.
const (
	SlowPoints = 3
	FlagPoints = 54
)

// Score raises the alert slow_answers. No statement depends on its points. Missed slots are scored at the next verdict or
// edit, and a slot that an outage has touched counts neither way. It goes on under each new commitment.
//
// Invariant: no slot is scored twice.
type Score struct {
	// Witnesses are the best anchors of its last timely confirmation, or else of its first. They are fixed before the next slot, so that a host cannot
	// submit whichever reports were lucky. Without any, no slot is missed.
	Witnesses Witnesses `json:"witnesses,omitzero"`
	// DoneMs is the end of the last slot that was dealt with, or 0 if its slots have not begun.
	DoneMs  int64 `json:"done_ms,omitzero"`
	Points  int   `json:"points,omitzero"`
	Flagged bool  `json:"flagged,omitzero"`
	// LearnsMs is when the agent must have learnt of an edit that changed its slots. A slot that begins earlier cannot be
	// missed. A challenge from well after the edit, which was made at EditedMs, tells the agent sooner.
	LearnsMs int64 `json:"learns_ms,omitzero"`
	EditedMs int64 `json:"edited_ms,omitzero"`
}

// scored reports whether the score speaks of the server as it is enrolled.
func (s *Server) scored() bool { return s.Terms.Data != "" && s.Site.Left == nil }

func (s *Server) witnesses() Witnesses {
	if s.Site.Left != nil {
		return Witnesses{}
	}
	return s.Score.Witnesses
}

// scoreSlot takes in a verdict's slot, if it has one, and the slots that were missed before it.
func (s *Server) scoreSlot(v *Verdict, x *Outages) {
	score, slots, answers := &s.Score, s.Terms.Slots(), v.Slot
	if answers == nil || answers.MomentMs < score.DoneMs {
		return
	}
	slot := slots.At(answers.MomentMs)
	s.missBefore(slot, x)
	score.DoneMs = slots.Start(slot + 1)
	optional := slots.Start(slot) <= score.LearnsMs
	if answers.MomentMs > score.EditedMs+lifeMs+LeadMs { // By then every coordinator knew of the edit.
		score.LearnsMs, score.EditedMs = 0, 0
	}
	var slow []uint8
	if s.Confirmation.Border == v.Asked.Border { // Under another, a witness may be outside, or so near it that every honest answer is slow.
		slow = answers.slowAt(s.witnesses())
	}
	// A host can keep every slot from being CONFIRMED, so that is not required. But then it takes two anchors: a liar
	// can make itself one, by leaving a slow line out of its round trip, and nothing disputes that.
	if len(slow) == 0 && (v.Outcome == api.Confirmed || answers.Anchors[1] != "") {
		slow = answers.slowAt(answers.Anchors)
	}
	if len(slow) == 0 || x.touchSlot(slots, answers.MomentMs) {
		return
	}
	if points := pointsFor(slow); points > 0 || !optional {
		score.add(points)
	}
}

// missBefore scores the slots that the server could have answered, from the last that was dealt with until just before one.
func (s *Server) missBefore(slot int64, x *Outages) {
	slots := s.Terms.Slots()
	if s.Score.DoneMs == 0 || s.Score.DoneMs > slots.Start(slot) {
		return
	}
	first := max(slots.At(s.Score.DoneMs), slots.At(s.Score.LearnsMs)+1)
	s.Score.DoneMs = slots.Start(slot)
	s.miss(x.untouched(slots, first, slot))
}

func (s *Server) miss(count int) {
	if s.witnesses()[0] != "" {
		s.Score.add(count * SlowPoints)
	}
}

// leaveSlots comes before an edit, or with nil a removal. If that ends its slots, it scores those that were missed. The open one
// is among them, since the host may have seen its challenge and made the edit to get another.
func (s *Server) leaveSlots(next *Terms, x *Outages) {
	if s.Terms.Data == "" || sameSlots(&s.Terms, next) {
		return
	}
	slots := s.Terms.Slots()
	open := slots.At(s.AtMs)
	s.missBefore(open, x)
	if s.Score.DoneMs == slots.Start(open) && !x.touchSlot(slots, s.AtMs) {
		s.miss(1)
	}
	s.Score.DoneMs = 0
}

// enterSlots comes after an edit. If that changed the slots, the agent may sleep until its next check was due.
func (s *Server) enterSlots(old *Terms) {
	score, next := &s.Score, &s.Terms
	if sameSlots(old, next) || next.Data == "" || score.Witnesses[0] == "" {
		return
	}
	wakesMs := s.AtMs + old.IntervalMs
	if was := old.Slots(); old.Data != "" {
		wakesMs = was.Start(was.At(s.AtMs)+1) + api.SlotPoll(old.interval()).Milliseconds()
	}
	slots := next.Slots()
	score.DoneMs = slots.Start(slots.At(s.AtMs))
	score.EditedMs = s.AtMs
	score.LearnsMs = max(score.LearnsMs, wakesMs)
	if next.IntervalMs < old.IntervalMs {
		learnsMs := s.AtMs + max(LearnsMs, next.IntervalMs)
		score.LearnsMs = min(score.LearnsMs, max(learnsMs, s.Pace.AsleepMs))
	}
}

func (t *Score) add(points int) {
	t.Points = min(max(t.Points+points, 0), FlagPoints)
	t.Flagged = t.Points == FlagPoints || t.Flagged && t.Points > 0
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
	return SlowPoints
}
