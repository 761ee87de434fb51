package watch

// A server's score goes on under each new commitment, so that a renewal neither clears nor prolongs a flag. But clean slots
// of other data say nothing of the data that was slow. So a commitment that comes back brings the score with which it left.

import (
	"cmp"
	"crypto/sha256"
	"slices"
)

// mostFormer is how many former commitments' scores a server keeps.
const mostFormer = 8

// formerScore is what a commitment's own slots had scored when it was replaced. Clean slots of it could not have cleared it before ClearsMs.
type formerScore struct {
	Data     commitmentHash `json:"data"`
	Points   int            `json:"points"`
	Flagged  bool           `json:"flagged,omitzero"`
	ClearsMs int64          `json:"clears_ms"`
}

type commitmentHash [12]byte

func hashOfData(commitment string) commitmentHash {
	sum := sha256.Sum256([]byte(commitment))
	return commitmentHash(sum[:len(commitmentHash{})])
}

// leave scores the slots that a commitment has missed, and keeps its score. That includes the open slot unless it has a
// verdict, since the host may have seen its challenge.
func (t *tally) leave(s *server, nowMs int64, down downtime) (counts slotCounts) {
	times, left := slotsOf(s), *t
	if slot := times.at(nowMs); t.LengthMs == times.lengthMs && slot > max(t.Slot, t.Reached) {
		counts, t.Slot = t.miss(times.missed(max(t.Slot, t.Reached, times.at(t.LearnsMs)), slot, down)), slot-1
		left = *t
		left.stop(s, nowMs, down)
	}
	if own := left.Points - left.Inherited; own > 0 {
		t.keep(formerScore{hashOfData(s.Data), own, left.Flagged, nowMs + int64(own)*times.lengthMs}, nowMs)
	}
	t.Inherited = t.Points
	return counts
}

// keep makes room only by dropping a score that clean slots could have cleared by now.
func (t *tally) keep(score formerScore, nowMs int64) {
	t.Former = slices.SortedStableFunc(slices.Values(t.Former), func(a, b formerScore) int { return cmp.Compare(a.ClearsMs, b.ClearsMs) })
	switch {
	case len(t.Former) < mostFormer:
		t.Former = append(t.Former, score)
	case t.Former[0].ClearsMs <= nowMs:
		t.Former = append(t.Former[1:], score)
	default:
		t.HeldUntilMs = max(t.HeldUntilMs, score.ClearsMs)
	}
}

// resume takes up the score of a commitment that has come back, unless the server's is worse.
func (t *tally) resume(commitment string) {
	hash := hashOfData(commitment)
	if i := slices.IndexFunc(t.Former, func(former formerScore) bool { return former.Data == hash }); i >= 0 {
		t.Points, t.Flagged = max(t.Points, t.Former[i].Points), t.Flagged || t.Former[i].Flagged
		t.Troubled = min(t.Troubled, t.Points-t.Former[i].Points)
		t.Inherited, t.Former = t.Points-t.Former[i].Points, slices.Concat(t.Former[:i], t.Former[i+1:])
	}
}
