package admit

import (
	"hash/maphash"
	"time"
)

const (
	// subjectSets of subjectWays cells take 4 MiB.
	subjectSets = 1 << 16
	subjectWays = 4
	// A subject may use a second's worth at once, and at least subjectBurst.
	subjectBurst = 3
	// slowestSubjectRate keeps the arithmetic on times far from overflow.
	slowestSubjectRate = 1e-6
)

// subjects limits each subject's rate in fixed memory. A newcomer displaces
// the neighbour that owes least, so crowds of one-time subjects neither free a
// subject in a loop nor get refused in its place.
type subjects struct {
	seed maphash.Seed // secret, so that nobody can aim at another's cell
	sets [subjectSets][subjectWays]subjectCell
}

// A subjectCell takes 16 bytes, where a rate.Limiter would take 80.
type subjectCell struct {
	hash   uint64
	paidAt time.Duration // when the subject's rate will have covered all its requests
}

func newSubjects() *subjects { return &subjects{seed: maphash.MakeSeed()} }

// take counts one request and returns 0, or returns how long until one fits.
func (t *subjects) take(now time.Duration, tenant, subject string, rate float64) time.Duration {
	hash := maphash.Comparable(t.seed, [2]string{tenant, subject})
	set := &t.sets[hash%subjectSets]
	cell := &set[0]
	for i := range set {
		if set[i].hash == hash {
			cell = &set[i]
			break
		}
		if set[i].paidAt < cell.paidAt {
			cell = &set[i]
		}
	}
	if cell.hash != hash {
		*cell = subjectCell{hash: hash}
	}
	cost := time.Duration(float64(time.Second) / max(rate, slowestSubjectRate))
	most, debt := max(time.Second, subjectBurst*cost), max(cell.paidAt-now, 0)
	if debt > most { // It was run up at a lower rate, which no longer holds.
		debt = 0
	}
	debt += cost
	if wait := debt - most; wait > 0 {
		return wait
	}
	cell.paidAt = now + debt
	return 0
}
