package placement

import "time"

// Some jobs are done only by the leader. Every replica tests itself for each of them in the same way, whether or not it leads,
// and announces those that it could not do. One rule then covers them all:
//
//   - A leader hands over to a replica that has been able to do more than itself for a while, whatever that costs a save.
//   - The lead never goes, for speed or for an operator's choice, to a replica that can do less.
//
// So a fault that every replica has moves nothing, and the lead does not come back to a replica until its fault is mended.

// Duties is a set of a leader's jobs. Each outweighs all those before it, so of two sets the lesser number is the lesser loss.
type Duties uint8

const (
	// UseArchive is to read and write the archive, for the backup and the list of erasures.
	UseArchive Duties = 1 << iota
	// ReadLog is to read all of its own log, for audits and for followers that are behind.
	ReadLog
	// KeepList is to write its own list of erasures, without which no erasure or revocation is answered.
	KeepList
	// Serve is to read what it must before it answers any coordinator: that list, and after a restart of all, the archive.
	Serve
)

const (
	// Replicas meet a common fault, and see its end, at different times. So a difference must last reliefHold. For the archive that
	// is several tests, which a bucket that fails at random seldom passes for one replica and fails for another.
	reliefHold, archiveReliefHold = 500 * time.Millisecond, 10 * time.Second
	// reliefEvery bounds the moves among replicas that cannot announce their faults, as during an upgrade.
	reliefEvery = 10 * time.Second
)

// A Relief decides when a leader hands over for a job that it cannot do. The zero value is ready.
type Relief struct {
	// abler has from when each replica has been able to do more than the leader.
	abler    map[string]time.Time
	handedAt time.Time
}

// Heirs returns the replicas that a leader with those inabilities should now hand over to, the best first.
func (r *Relief) Heirs(now time.Time, unable Duties, ranked []Candidate) (names []string) {
	before := r.abler
	r.abler = map[string]time.Time{}
	for _, c := range ranked {
		if c.Unable >= unable {
			continue
		}
		since, was := before[c.Name]
		if !was {
			since = now
		}
		r.abler[c.Name] = since
		hold := reliefHold
		if c.Unable^unable == UseArchive {
			hold = archiveReliefHold
		}
		if now.Sub(since) >= hold && now.Sub(r.handedAt) >= reliefEvery {
			names = append(names, c.Name)
		}
	}
	return names
}

// Handed notes that one of them has been asked to lead.
func (r *Relief) Handed(now time.Time) { r.handedAt = now }

// String names the weightiest of the duties.
func (d Duties) String() string {
	switch {
	case d >= Serve:
		return "read the list of erasures or the archive, as it must before it serves"
	case d >= KeepList:
		return "write its list of erasures"
	case d >= ReadLog:
		return "read its log"
	case d >= UseArchive:
		return "use the archive"
	}
	return "none"
}
