package state

// A slot is clean if one of two verifiers that were fixed beforehand signed that it got no slow answer. A host can spoil a clean
// slot, by withholding, delay or an edit, but cannot make one. So the share of all slots that were clean bounds how much of its
// data it has moved, whatever became of the others.

import (
	"math"
	"slices"
	"sort"

	"regioncheck/api"
	"regioncheck/internal/protocol/dataproof"
)

// AllSlow is the number of slow answers in a report that is missing.
const AllSlow = math.MaxUint8

// Witnesses are two verifiers whose slow answers count. Either may be empty.
type Witnesses [2]string

// Answers are what a verdict shows of a slot.
type Answers struct {
	// MomentMs is that of its challenge.
	MomentMs int64
	// Slow has the number of slow answers at each verifier that was picked and healthy. A missing report has AllSlow.
	Slow map[string]uint8
	// Anchors are the best two, unless it was REJECTED. Only a CONFIRMED's become witnesses.
	Anchors Witnesses
}

func (a *Answers) slowAt(witnesses Witnesses) (slow []uint8) {
	for _, name := range witnesses {
		if count, tookPart := a.Slow[name]; tookPart {
			slow = append(slow, count)
		}
	}
	return slow
}

// cleanBy is false without witnesses. Nobody stands in for one that is missing, has failed or was not picked: a host chooses when
// it asks and submits, so that would be a third chance.
func (a *Answers) cleanBy(witnesses Witnesses) bool {
	return slices.Contains(a.slowAt(witnesses), 0)
}

// nameWitnesses takes in the slot of a CONFIRMED, which may be nil. One that comes after its slot has ended replaces no witnesses,
// since the host may have held it until it had seen the next slot's reports. It still names the first, or a host that is always
// late would never miss a slot. The slots that have begun by then get no verdict.
func (s *Server) nameWitnesses(slot *Answers) {
	score := &s.Score
	if score.Witnesses = s.witnesses(); slot == nil || slot.Anchors == (Witnesses{}) {
		return
	}
	slots := s.Terms.Slots()
	switch open := slots.At(s.AtMs); {
	case open <= slots.At(slot.MomentMs):
		score.Witnesses = slot.Anchors
	case score.Witnesses == Witnesses{}:
		score.Witnesses, score.DoneMs = slot.Anchors, max(score.DoneMs, slots.Start(open+1))
	}
}

// An AnsweredSlot has had its verdict, under the terms that it began with.
type AnsweredSlot struct {
	StartMs int64
	Clean   bool
}

// answeredSlot returns nil for a slot's second verdict, and for a slot that an edit has cut. A host could otherwise edit the
// server until it had a lucky challenge.
func (s *Server) answeredSlot(v *Verdict) *AnsweredSlot {
	if v.Slot == nil || v.Slot.MomentMs < s.Score.DoneMs {
		return nil
	}
	slots := s.Terms.Slots()
	startMs := slots.Start(slots.At(v.Slot.MomentMs))
	if startMs < s.Terms.EditedMs {
		return nil
	}
	return &AnsweredSlot{StartMs: startMs, Clean: v.Outcome != api.Rejected && v.Slot.cleanBy(s.witnesses())}
}

// cleanChance is the most for a host that keeps a share of its data far outside, and has kept none of what it can guess.
// A near verifier samples fewer blocks than a far one.
func cleanChance(moved float64) float64 {
	atOne := math.Pow(1-moved*(1-dataproof.MaxGuessable), float64(dataproof.Near.Blocks*dataproof.Near.Probes))
	return 1 - (1-atOne)*(1-atOne)
}

// UnnoticedPerMille returns the least share of its data with which, kept far outside throughout, a host would get so many
// clean slots less than once in 100 tries. It is 1000 if there is none.
//
// A host can end a row after any slot, so the bound must hold after all of them at once. That costs the factor 2√n over Chernoff's
// bound: the Krichevsky-Trofimov mixture is within it of the best likelihood ratio, and Ville's inequality bounds the mixture.
func UnnoticedPerMille(slots, clean int) int {
	if clean == 0 {
		return 1000
	}
	hits, misses := float64(clean), float64(max(slots-clean, 0))
	share := hits / (hits + misses)
	return sort.Search(1000, func(perMille int) bool {
		chance := cleanChance(float64(perMille) / 1000)
		if chance >= share {
			return false
		}
		surprise := hits * math.Log(share/chance)
		if misses > 0 {
			surprise += misses * math.Log((1-share)/(1-chance))
		}
		return surprise >= math.Log(100*2*math.Sqrt(hits+misses))
	})
}
