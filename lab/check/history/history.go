// Package history holds what a run's clients saw, what the audit log says and which faults were done, and checks the
// service's promises against them. All times are milliseconds from the start of the load.
package history

import (
	"math"
	"time"
)

// Kinds of prover other than the cheaters, which go by their names in scenario.CheaterKinds.
const (
	Honest    = "honest"
	Misplaced = "misplaced" // a server outside its promised country
)

// Outcomes of an Answer. The first three are verdicts.
const (
	Confirmed    = "CONFIRMED"
	Rejected     = "REJECTED"
	Inconclusive = "INCONCLUSIVE"
	RetryLater   = "RETRY_LATER"
	Refused      = "REFUSED"
	Lost         = "LOST" // no answer
)

// Check is a line of history.jsonl: one check as its client saw it.
type Check struct {
	// Challenge is empty if none was issued, and then the only answer says why.
	Challenge string `json:"challenge,omitempty"`
	Tenant    string `json:"tenant"`
	Region    string `json:"region"`
	Kind      string `json:"kind"`
	// Lat and Lon are the truth.
	Lat float64 `json:"lat"`
	Lon float64 `json:"lon"`
	// Copies has the latitude and longitude of each copy of a key that has several. Lat and Lon are then those of the
	// one nearest to the region.
	Copies [][2]float64 `json:"copies,omitempty"`
	// KeyAt is where the key is, if only the data is at Lat and Lon. Data says that the check asked for a proof of data.
	KeyAt *[2]float64 `json:"key_at,omitzero"`
	Data  bool        `json:"data,omitzero"`
	// Liars are the verifiers that signed a false round trip for this prover.
	Liars []string `json:"liars,omitempty"`
	Hint  bool     `json:"hint"`
	// Server says that the prover was one, and no bettor.
	Server bool `json:"server,omitzero"`
	// Browser says that the prover was one, and answered as slowly.
	Browser bool `json:"browser,omitzero"`
	// PatienceMs is the ask's.
	PatienceMs int `json:"patience_ms,omitzero"`
	// Prepared counts the connections that it opened ahead, and Unused those to verifiers that it did not call at first.
	Prepared int `json:"prepared,omitzero"`
	Unused   int `json:"unused,omitzero"`
	// Provable says that the whole running fleet, on this prover's links and without load, could confirm it.
	Provable bool `json:"provable"`
	// NeedsFaulty says that it is provable only with verifiers that a fault had stopped or cut off when it was due.
	NeedsFaulty bool `json:"needs_faulty,omitzero"`
	// StartMs is when the check was due, so that a late generator counts as latency.
	StartMs float64 `json:"start_ms"`
	// LateMs is how long after that the generator asked.
	LateMs float64 `json:"late_ms,omitzero"`
	// IssuedMs is when the challenge arrived.
	IssuedMs float64 `json:"issued_ms,omitzero"`
	// QueuedMs is how long it then waited for one of the lab's delay lines to take it up.
	QueuedMs float64 `json:"queued_ms,omitzero"`
	// FlightMs is how long the last look would have taken, with every verifier called at once, if only the map's
	// delays took time. It includes one round trip to the tenant's backend.
	FlightMs float64 `json:"flight_ms,omitzero"`
	// VerifierMs is how much longer measuring took since packets waited in the verifier that reported last. ProverMs is
	// what the prover added: repeats after a loss, spares that it called late, and its patience with silent verifiers.
	VerifierMs float64 `json:"verifier_ms,omitzero"`
	ProverMs   float64 `json:"prover_ms,omitzero"`
	// HoldMs is how long the prover waited on purpose between measuring and submitting.
	HoldMs float64 `json:"hold_ms,omitzero"`
	// Answers has every submission's result, resubmissions included.
	Answers []Answer `json:"answers"`
	// Links has an entry for every verifier that this prover answered a probe of.
	Links []Link `json:"links,omitempty"`
	// FirstLook is an earlier challenge, whose reports aimed this one. The check's wait covers both.
	FirstLook *Check `json:"first_look,omitzero"`

	isFirstLook bool
}

// Answer is the result of one request.
type Answer struct {
	SentMs  float64 `json:"sent_ms"`
	GotMs   float64 `json:"got_ms"`
	Outcome string  `json:"outcome"`
	Reason  string  `json:"reason"`
	Seq     uint64  `json:"seq,omitzero"`
	// RetryAfterMs is the wait that a RetryLater answer asked for.
	RetryAfterMs float64 `json:"retry_after_ms,omitzero"`
	// Detail is why a RetryLater answer was given, in the service's words.
	Detail string `json:"detail,omitzero"`
}

// IsVerdict says whether the answer is one of the three verdicts.
func (a *Answer) IsVerdict() bool {
	return a.Outcome == Confirmed || a.Outcome == Rejected || a.Outcome == Inconclusive
}

// Verdict returns the verdict that reached the client first, or nil.
func (c *Check) Verdict() *Answer {
	var first *Answer
	for i := range c.Answers {
		if a := &c.Answers[i]; a.IsVerdict() && (first == nil || a.GotMs < first.GotMs) {
			first = a
		}
	}
	return first
}

// FirstSentMs is the earliest that any coordinator can have seen the check's reports.
func (c *Check) FirstSentMs() float64 {
	first := math.Inf(1)
	for i := range c.Answers {
		first = min(first, c.Answers[i].SentMs)
	}
	return first
}

// Link is what the emulated link did to one exchange between the prover and a verifier.
type Link struct {
	Verifier string `json:"verifier"`
	// InjectedUs is the second shortest round trip injected into the exchange's answered probes, jitter included (the
	// only one, if there was one). The verifier reports its second fastest, so a counted round trip is never shorter.
	InjectedUs float64 `json:"injected_us"`
	// LateUs is how much longer than InjectedUs the lab really kept that probe: its timers, queues and signing.
	LateUs float64 `json:"late_us"`
	// ProbeMs and ReportMs are when the first probe and the first report reached the link from the verifier.
	// ReportMs is 0 if no report did.
	ProbeMs  float64 `json:"probe_ms"`
	ReportMs float64 `json:"report_ms,omitzero"`
}

// Fault is a line of faults.jsonl: something that was really done to a node.
type Fault struct {
	FromMs float64 `json:"from_ms"`
	ToMs   float64 `json:"to_ms"`
	Do     string  `json:"do"`
	Node   string  `json:"node"`
}

// Ms converts a time since the start of the load, to the microsecond.
func Ms(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
