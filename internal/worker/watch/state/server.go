// Package state says where one watched server stands. It is a fold: it reads no clock, store or network, and the same
// events in the same order give the same state on every coordinator. docs/cobalt.md and ../README.md have the rules.
//
// # Events
//
// Pass moves a Server's time on, and reports what was measured of it meanwhile. Every other event happens at the time that it
// has reached: Take (a verdict), Edit, Remove, Redraw (a new border), Compare (what its neighbours show) and Unread
// (verdicts that were lost). The service's outages are no events, because they are often learnt of late. Each call is
// given them, and a caller that learns of an earlier one folds again from a stored Server.
//
// All times are the ledger's steady time, in milliseconds. Nothing here knows of dates.
//
// # Parts
//
// A Server is a few small machines, each with its own invariants: Pace (is it silent?), Confirmation, Proofs, Trips (is
// it slow?) and Score (is its data slow?). They give two answers. What was measured (measured.go) is signed in statements, and
// follows from verdicts and terms alone. Standing (standing.go) adds suspicion and allows for outages, and is only for alerts.
//
// # Invariants
//
//   - Time never goes back, and passing it in two steps gives what one step does.
//   - Only a CONFIRMED under the terms in force makes a server confirmed, and no event prolongs that.
//   - Only the server's own later checks end evidence against it. No edit, removal, silence or outage does.
//   - No event brings back a proof that has lapsed.
//   - No outage raises an alert, and none changes what was measured.
//   - Its size is bounded, however many events it has had.
//
// # Storing and dealing
//
// A Server is stored without its Terms, so it names no server: as a binary record, which was JSON before cluster version 2. All
// events of one name go to one Server, which reads no other. A fleet can therefore be split into parts that are stored and folded
// apart. Only Compare looks across servers, and its results reach each as an event.
package state

import (
	"encoding/binary"
	"math"
	"net/netip"

	"regioncheck/api"
)

// Terms are what a server is enrolled as.
type Terms struct {
	// Enrolment changes with the key, region, position or kind of proof, and when a name is enrolled again.
	Enrolment   string
	Key, Region string
	Position    api.Point
	// Data is its commitment, if it has one.
	Data          string
	ExpectAddress api.Addresses
	IntervalMs    int64
	// The interval was last shortened at ShortenedMs, from as much as OldIntervalMs.
	ShortenedMs, OldIntervalMs int64
	// EditedMs is when it was last edited in any way.
	EditedMs int64
	// Unpolled says that its agent is told not to ask between checks whether the interval has changed.
	Unpolled bool
}

// Hash names a version of a region's border.
type Hash = [32]byte

// Border is the one in force. It has no Hash while there is no such region.
type Border struct {
	Hash Hash
	// Undated is a version that was removed at an unknown time. Checks under it count, but earn no confirmed time.
	Undated Hash
}

// A BorderMark stands for a Hash. It is negative, since it is stored where releases up to 0.7.0 had a count.
type BorderMark = int64

func markOf(border Hash) BorderMark { return int64(binary.BigEndian.Uint64(border[:])) | math.MinInt64 }

// Citation names a verdict. DateMs is only its label, which releases up to 0.5.1 did not keep.
type Citation struct {
	Challenge string `json:"challenge,omitzero"`
	Seq       uint64 `json:"seq,omitzero"`
	DateMs    int64  `json:"date_ms,omitzero"`
}

// Server is all that is remembered of one name.
type Server struct {
	// Terms and Border are not stored. Whoever loads a Server sets the one, and calls Redraw with the other.
	Terms  Terms  `json:"-"`
	Border Border `json:"-"`
	// Rejudge is not stored either. Whoever wants a Standing, or gives it a CONFIRMED, sets it if HasRejectionToJudge.
	Rejudge Rejudge `json:"-"`
	// AtMs is the time that it has reached. It stands still from RemovedMs, if that is set, until the name returns.
	AtMs      int64 `json:"at_ms"`
	RemovedMs int64 `json:"removed_ms,omitzero"`

	Pace         Pace         `json:"pace"`
	Confirmation Confirmation `json:"confirmation,omitzero"`
	Proofs       Proofs       `json:"proofs,omitempty"`
	Trips        Trips        `json:"trips,omitzero"`
	Score        Score        `json:"score,omitzero"`

	Last       LastCheck  `json:"last,omitzero"`
	Site       Site       `json:"site,omitzero"`
	Neighbours Neighbours `json:"neighbours,omitzero"`

	// LastClean is set while Confirmation is of a slot that was not clean. It is the last one that was, and may hold for no time.
	LastClean *Confirmation `json:"last_clean,omitzero"`
}

// LastCheck is what its latest verdicts showed, and the next will replace.
type LastCheck struct {
	// Cited may be a follow-up.
	Cited Citation `json:"cited,omitzero"`
	// Spoiled says that a verifier failed, and Disputed that one alone spoke against the server.
	Spoiled  bool `json:"spoiled,omitzero"`
	Disputed bool `json:"disputed,omitzero"`
	// NoData counts the checks that failed to prove its data, since the last that did.
	NoData int `json:"no_data,omitzero"`
}

// Site is what tells where the server is. A removal clears all of it but Refuted.
type Site struct {
	// Home is where it was enrolled before small corrections of its position. It keeps its neighbours from there.
	Home *api.Point `json:"home,omitzero"`
	// Left is where it was last confirmed, if it has been moved away since. Its usual round trips and its witnesses are
	// from there, and do not apply until it is back.
	Left *api.Point `json:"left,omitzero"`
	// Seen is a recent and small circle that held its key.
	Seen Sighting `json:"seen,omitzero"`
	// Address is where most verifiers saw it, at AddressMs. AddressConfirmed says that it has been confirmed from there.
	Address          netip.Addr `json:"address,omitzero"`
	AddressMs        int64      `json:"address_ms,omitzero"`
	AddressConfirmed bool       `json:"address_confirmed,omitzero"`
	// Refuted says that it has not been confirmed at its site since a proof against that, even one that has lapsed.
	Refuted bool `json:"refuted,omitzero"`
}

// Confirmation is a server's last CONFIRMED. It holds from AtMs for ForMs, which later events can only cut.
type Confirmation struct {
	AtMs   int64 `json:"at_ms"`
	ForMs  int64 `json:"for_ms,omitzero"`
	Border Hash  `json:"border"`
}

// holds reports whether it does once so much time has passed.
func (c *Confirmation) holds(ageMs int64) bool { return c.ForMs > 0 && ageMs <= c.ForMs }

// New returns a name that has just been enrolled, and of which nothing is remembered.
func New(terms Terms, atMs int64) *Server {
	return &Server{Terms: terms, AtMs: atMs, Pace: newPace(terms.IntervalMs, atMs)}
}

// Copy returns a Server that can be moved on without changing s. No event writes through a slice or pointer that it had.
func (s *Server) Copy() *Server { return new(*s) }

// Accused reports whether anything is held against it but silence.
func (s *Server) Accused() bool {
	slow := s.Trips.Doubted > 0 && suspicion(s.Trips.Recent[0], s.usual()) != ""
	return slow || len(s.Proofs)+s.Last.NoData+s.Trips.Unanchored+s.Score.Points > 0
}

// Unread says that its verdicts up to some time may have been removed before they could be taken. That raises no alert.
func (s *Server) Unread(untilMs int64) {
	s.Pace.HeardMs = max(s.Pace.HeardMs, untilMs)
	s.Last.Spoiled = true
	s.Score.LearnsMs = max(s.Score.LearnsMs, untilMs)
}
