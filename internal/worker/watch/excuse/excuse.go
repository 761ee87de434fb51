// Package excuse says in which times, and for which slots, the service failed a tenant's servers. It is all that the rules
// for a server's state know of the service's own faults. Times are in the ledger's steady time.
package excuse

// Kind says how much an excuse covers.
type Kind uint8

const (
	// Down is a time in which the service was not shown to work. It is listed as an outage, and is no silence of a server.
	// Slow or failed checks in it are ignored, and each slot that it touches is excused.
	Down Kind = iota
	// Refusing is a time in which the service refused an agent. It is listed, and is no silence. It excuses no slot, because a
	// host can bring a refusal about after it has seen a slot's challenge. Only if it names no enrolment are slow checks ignored.
	Refusing
	// LostSlots excuses each slot that begins in its time, and the first that begins after it. It is not listed.
	LostSlots
	// NoUDP is a time in which one verifier had none. It excuses only what that verifier's part in a check would be
	// suspected of. It is not listed.
	NoUDP
)

// An Excuse lasts from FromMs to ToMs, both included.
type Excuse struct {
	Kind Kind
	// Region is empty if it holds in all regions.
	Region string
	// Stamp, if set, names the one enrolment that it holds for.
	Stamp string
	// Verifier is set for NoUDP.
	Verifier     string
	FromMs, ToMs int64
}

// Listed reports whether statuses and statements show it as an outage.
func (e Excuse) Listed() bool { return e.Kind == Refusing || e.Kind == Down && e.Stamp == "" }

// Record has one tenant's excuses up to some moment. Those of its last minute may still appear, grow or be withdrawn.
type Record struct {
	// All is in the order of FromMs. Excuses may overlap.
	All []Excuse
	// Open has the listed outages that go on, one for each region at most.
	Open []Excuse
	// KnownMs is when the service was last shown to work, or 0. An outage may yet turn out to have begun then.
	KnownMs int64
}
