package state

import (
	"cmp"
	"crypto/sha256"
	"math"
	"slices"

	"regioncheck/api"
)

// A slot that is slow or missed adds SlowPoints to a server's score, and a clean one takes a point off. The server is
// flagged when its score reaches FlagPoints, and stays so until the score is back at zero. score_test.go works out the
// chances that follow, and docs/data.md gives them.
const (
	SlowPoints = 3
	FlagPoints = 54
	// AllSlow is the number of slow answers in a report that is missing.
	AllSlow = math.MaxUint8
	// MostFormer is how many former commitments' scores a server keeps.
	MostFormer = 8
	// waivedEvery is how many slots lie between two that are waived for a renewal.
	waivedEvery = 500
)

// Witnesses are the two best anchors of a confirmation. Either may be empty.
type Witnesses [2]string

// Answers are what a verdict shows of a slot.
type Answers struct {
	// MomentMs is that of its challenge.
	MomentMs int64
	// Slow has the number of slow answers at each verifier that was picked and healthy. A missing report has AllSlow.
	Slow map[string]uint8
	// Anchors are set if it was CONFIRMED.
	Anchors Witnesses
	// Nearest are the two verifiers in Slow that are nearest to the site. The host has no say in which they are.
	Nearest Witnesses
	// Marginal are the verifiers that measured it, but had no limit or one that leaves its usual answer no time to spare.
	Marginal []string
	// Hindered says that one of its verifiers lacked UDP.
	Hindered bool
}

func (a *Answers) slowAt(witnesses Witnesses) (slow []uint8) {
	for _, name := range witnesses {
		if count, tookPart := a.Slow[name]; tookPart {
			slow = append(slow, count)
		}
	}
	return slow
}

// standIns are those of the nearest that are not known to be too far away, or too near the border, for an honest answer to be in time.
func (a *Answers) standIns() (standIns Witnesses) {
	for i, name := range a.Nearest {
		if !slices.Contains(a.Marginal, name) {
			standIns[i] = name
		}
	}
	// A report that is missing beside one that cannot anchor the site would hardly have done so either.
	if slow := a.slowAt(standIns); len(slow) == 1 && slow[0] == AllSlow {
		return Witnesses{}
	}
	return standIns
}

// SlotCounts are of the slots that were not excused. Counted includes the Slow and the Missed.
type SlotCounts struct {
	Counted int `json:"counted,omitzero"`
	Slow    int `json:"slow,omitzero"`
	Missed  int `json:"missed,omitzero"`
}

// Plus adds two up.
func (c SlotCounts) Plus(d SlotCounts) SlotCounts {
	return SlotCounts{c.Counted + d.Counted, c.Slow + d.Slow, c.Missed + d.Missed}
}

// Score is what a server's slots have shown of its data. Missed slots are scored at its next verdict or edit.
//
// It goes on under each new commitment, so that a renewal neither clears nor prolongs a flag. But clean slots of other data
// say nothing of the data that was slow, so a commitment that comes back brings the score with which it left.
//
// Invariants: no slot is scored twice. A slot that the host could have withheld at no cost takes off no point that another
// kind has added, or the host would submit only the lucky ones.
type Score struct {
	// Witnesses are the verifiers whose slow answers count in its next slot. They are fixed beforehand, so that a host cannot
	// submit whichever reports were lucky. Without any, no slot is missed.
	Witnesses Witnesses `json:"witnesses,omitzero"`
	// DoneMs is the end of the last slot that was dealt with, or 0 if its slots have not begun.
	DoneMs  int64 `json:"done_ms,omitzero"`
	Points  int   `json:"points,omitzero"`
	Flagged bool  `json:"flagged,omitzero"`
	// Troubled is the part of Points that is from slots that earn no credit, and Inherited the part that is from other commitments.
	Troubled  int `json:"troubled,omitzero"`
	Inherited int `json:"inherited,omitzero"`
	// LearnsMs is when the agent must have learnt of an edit that changed its slots. A slot that begins earlier cannot be
	// missed. A challenge from well after the edit, which was made at EditedMs, tells the agent sooner.
	LearnsMs int64 `json:"learns_ms,omitzero"`
	EditedMs int64 `json:"edited_ms,omitzero"`
	// Former has other commitments' scores. If there was no room for one, no slot takes a point off until clean slots could
	// have cleared it, which is at HeldUntilMs.
	Former      []FormerScore `json:"former,omitempty"`
	HeldUntilMs int64         `json:"held_until_ms,omitzero"`
}

// FormerScore is what a commitment's own slots had scored when it was replaced. Clean slots of it could not have cleared it before ClearsMs.
type FormerScore struct {
	Data     [12]byte `json:"data"`
	Points   int      `json:"points"`
	Flagged  bool     `json:"flagged,omitzero"`
	ClearsMs int64    `json:"clears_ms"`
}

func hashOfData(commitment string) [12]byte {
	sum := sha256.Sum256([]byte(commitment))
	return [12]byte(sum[:])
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
func (s *Server) scoreSlot(v *Verdict, x *Excuses) (counts SlotCounts) {
	score, slots, answers := &s.Score, s.Terms.slots(), v.Slot
	if answers == nil || answers.MomentMs < score.DoneMs {
		return counts
	}
	slot := slots.At(answers.MomentMs)
	counts = s.missBefore(slot, x)
	score.DoneMs = slots.Start(slot + 1)
	optional := slots.Start(slot) <= score.LearnsMs
	if answers.MomentMs > score.EditedMs+lifeMs+LeadMs { // By then every coordinator knew of the edit.
		score.LearnsMs, score.EditedMs = 0, 0
	}
	if answers.Hindered || x.excusesSlot(slots, answers.MomentMs) {
		score.addTroubled(answers, answers.Anchors)
		return counts
	}
	// Under another border a witness may be outside, or so near it that every honest answer is slow.
	witnesses, redrawn := s.witnesses(), s.Confirmation.Border != v.Asked.Border
	for i, name := range witnesses {
		if redrawn && slices.Contains(answers.Marginal, name) {
			witnesses[i] = ""
			// A host can bring this about in each unlucky slot by adding delay, so the lucky one that follows earns it nothing.
			score.HeldUntilMs = max(score.HeldUntilMs, slots.Start(slot+2))
		}
	}
	slow := answers.slowAt(witnesses)
	if len(slow) == 0 {
		slow = answers.slowAt(answers.Anchors)
	}
	if len(slow) == 0 {
		s.scoreByStandIns(answers)
		return counts
	}
	switch points := pointsFor(slow); {
	case points > 0:
		score.add(points)
		return counts.Plus(SlotCounts{Counted: 1, Slow: 1})
	case optional:
		return counts
	case answers.MomentMs >= score.HeldUntilMs:
		score.add(points)
	}
	return counts.Plus(SlotCounts{Counted: 1})
}

// scoreByStandIns takes in a slot that had no witness and was not CONFIRMED, which a host can bring about by withholding reports.
// Like an excused slot it earns no credit, since added delay would have kept it from being scored.
func (s *Server) scoreByStandIns(answers *Answers) {
	standIns := answers.standIns()
	reported := slices.ContainsFunc(answers.slowAt(standIns), func(count uint8) bool { return count != AllSlow })
	if s.Site.Left == nil && (reported || s.Score.Witnesses[0] != "") {
		s.Score.addTroubled(answers, standIns)
	}
}

// waiveRenewed takes in a verdict whose commitment was renewed during its check. Its slot was answered, so it is not missed.
// That is seldom allowed, or a host would keep a proof of other data at hand for each unlucky slot.
func (s *Server) waiveRenewed(v *Verdict, x *Excuses) (counts SlotCounts) {
	if v.Slot == nil || s.RemovedMs != 0 || v.Asked.Enrolment != s.Terms.Enrolment {
		return counts
	}
	score, slots := &s.Score, s.Terms.slots()
	if v.Slot.MomentMs < score.DoneMs || score.HeldUntilMs != 0 && v.Slot.MomentMs < score.HeldUntilMs+waivedEvery*slots.LengthMs {
		return counts
	}
	slot := slots.At(v.Slot.MomentMs)
	counts = s.missBefore(slot, x)
	score.DoneMs = slots.Start(slot + 1)
	score.HeldUntilMs = score.DoneMs
	return counts
}

// addTroubled takes in an excused slot. It earns no credit, and takes off only what such slots have added. But no confirmation
// goes unscored, or a host that brings outages about would stay confirmed. Only its anchors' signed counts are used, as the
// outage may have cost reports.
func (t *Score) addTroubled(answers *Answers, anchors Witnesses) {
	slow := answers.slowAt(anchors)
	if len(slow) == 0 {
		return
	}
	if points := pointsFor(slow); points > 0 || t.Troubled > 0 && answers.MomentMs >= t.HeldUntilMs {
		others := t.Points - t.Troubled
		t.add(points)
		t.Troubled = t.Points - others
	}
}

// missBefore scores the slots that the server could have answered, from the last that was dealt with until just before one.
func (s *Server) missBefore(slot int64, x *Excuses) SlotCounts {
	slots := s.Terms.slots()
	if s.Score.DoneMs == 0 || s.Score.DoneMs > slots.Start(slot) {
		return SlotCounts{}
	}
	first := max(slots.At(s.Score.DoneMs), slots.At(s.Score.LearnsMs)+1)
	s.Score.DoneMs = slots.Start(slot)
	return s.miss(x.unexcused(slots, first, slot))
}

// missOpen scores the slot that an edit cuts short unless it has a verdict, since the host may have seen its challenge and
// made the edit to get another.
func (s *Server) missOpen(x *Excuses) SlotCounts {
	slots := s.Terms.slots()
	startMs := slots.Start(slots.At(s.AtMs))
	if s.Score.DoneMs == 0 || s.Score.DoneMs > startMs || x.excusesSlot(slots, s.AtMs) {
		return SlotCounts{}
	}
	return s.miss(1)
}

func (s *Server) miss(count int) SlotCounts {
	if s.witnesses()[0] == "" {
		return SlotCounts{}
	}
	s.Score.add(count * SlowPoints)
	return SlotCounts{Counted: count, Missed: count}
}

// leaveSlots comes before an edit, or with nil a removal. It scores the slots that were missed, if their boundaries or their
// commitment end, and keeps that commitment's score.
func (s *Server) leaveSlots(next *Terms, x *Excuses) (counts SlotCounts) {
	slotsEnd, dataEnds := !sameSlots(&s.Terms, next), next == nil || next.Data != s.Terms.Data
	if s.Terms.Data == "" || !slotsEnd && !dataEnds {
		return counts
	}
	slots := s.Terms.slots()
	counts = s.missBefore(slots.At(s.AtMs), x)
	cut := s.Copy()
	cutCounts := cut.missOpen(x)
	if slotsEnd { // Otherwise the open slot goes on under the next commitment, and counts only against this one's own score.
		counts = counts.Plus(cutCounts)
		s.Score = cut.Score
		s.Score.DoneMs = 0
	}
	if dataEnds {
		if own := cut.Score.Points - cut.Score.Inherited; own > 0 {
			s.Score.keep(FormerScore{hashOfData(s.Terms.Data), own, cut.Score.Flagged, s.AtMs + int64(own)*slots.LengthMs}, s.AtMs)
		}
		s.Score.Inherited = s.Score.Points
	}
	return counts
}

// enterSlots comes after an edit. If that changed the slots, the agent may sleep until its next check was due.
func (s *Server) enterSlots(old *Terms) {
	score, next := &s.Score, &s.Terms
	score.resume(next.Data)
	if sameSlots(old, next) || next.Data == "" || score.Witnesses[0] == "" {
		return
	}
	wakesMs := s.AtMs + old.IntervalMs
	if was := old.slots(); old.Data != "" {
		wakesMs = was.Start(was.At(s.AtMs)+1) + api.SlotPoll(old.interval()).Milliseconds()
	}
	slots := next.slots()
	score.DoneMs = slots.Start(slots.At(s.AtMs))
	score.EditedMs = s.AtMs
	score.LearnsMs = max(score.LearnsMs, wakesMs)
	if next.IntervalMs < old.IntervalMs {
		learnsMs := s.AtMs + max(LearnsMs, next.IntervalMs)
		score.LearnsMs = min(score.LearnsMs, max(learnsMs, s.Pace.AsleepMs))
	}
}

// keep makes room only by dropping a score that clean slots could have cleared by now.
func (t *Score) keep(score FormerScore, nowMs int64) {
	t.Former = slices.SortedStableFunc(slices.Values(t.Former), func(a, b FormerScore) int { return cmp.Compare(a.ClearsMs, b.ClearsMs) })
	switch {
	case len(t.Former) < MostFormer:
		t.Former = append(t.Former, score)
	case t.Former[0].ClearsMs <= nowMs:
		t.Former = append(t.Former[1:], score)
	default:
		t.HeldUntilMs = max(t.HeldUntilMs, score.ClearsMs)
	}
}

// resume takes up the score of a commitment that has come back, unless the server's is worse.
func (t *Score) resume(commitment string) {
	hash := hashOfData(commitment)
	i := slices.IndexFunc(t.Former, func(former FormerScore) bool { return former.Data == hash })
	if i < 0 {
		return
	}
	former := t.Former[i]
	t.Former = slices.Concat(t.Former[:i], t.Former[i+1:])
	t.Points = max(t.Points, former.Points)
	t.Flagged = t.Flagged || former.Flagged
	t.Inherited = t.Points - former.Points
	t.Troubled = min(t.Troubled, t.Inherited)
}

// add moves the score, and each of its two parts as if that were the whole.
func (t *Score) add(points int) {
	added := func(to int) int { return min(max(to+points, 0), FlagPoints) }
	own, untroubled := added(t.Points-t.Inherited), added(t.Points-t.Troubled)
	t.Points = added(t.Points)
	t.Inherited = t.Points - own
	t.Troubled = t.Points - untroubled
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

// UnnoticedPercent is the least share of its data that a host cannot have kept far outside through so many counted
// slots, 99 times in 100, without a flag. With few, it is the share that a single check catches.
func UnnoticedPercent(counted int) int {
	switch {
	case counted >= 576:
		return 1
	case counted >= 24:
		return 5
	}
	return 50
}
