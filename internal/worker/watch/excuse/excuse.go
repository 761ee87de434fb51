// Package excuse says in which times, and for which slots, the service failed a tenant's servers. It is all that the rules
// for a server's state know of the service's own faults. Times are in the ledger's steady time.
package excuse

// Kind says how much an excuse covers.
type Kind uint8

const (
	// Down is a time in which the service was not shown to work. It is listed as an outage, and is no silence of a server.
	// Slow or failed checks in it are ignored, and each slot that it touches is excused.
	Down Kind = iota
	// Refusing is a time in which the service refused some agents. It is as Down, but excuses no slot, because a host can
	// bring a refusal about after it has seen a slot's challenge.
	Refusing
	// LostSlots excuses each slot that begins in its time, and the first that begins after it. It is not listed.
	LostSlots
)

// An Excuse lasts from FromMs to ToMs, both included.
type Excuse struct {
	Kind Kind
	// Region is empty if it holds in all regions.
	Region string
	// Stamp, if set, names the one enrolment that it holds for. Such an excuse is Down, and is not listed.
	Stamp        string
	FromMs, ToMs int64
}

// Record has one tenant's excuses up to some moment. Those of its last minute may still appear, grow or be withdrawn.
type Record struct {
	// All is in the order of FromMs. Excuses may overlap.
	All []Excuse
	// Open has the Down and Refusing of All that have not been seen to end.
	Open []Excuse
	// KnownMs is when the service was last shown to work, or 0. An outage may yet turn out to have begun then.
	KnownMs int64
}
