package api

import (
	"net/netip"
	"time"
)

// ServerState is where a server stands. It is in exactly one state. A statement uses the same names for what was measured: see Times.
type ServerState string

// The states.
const (
	// StateConfirmed means proven inside the promised region within the last two intervals.
	StateConfirmed ServerState = "confirmed"
	// StateOutside means REJECTED, and not confirmed since.
	StateOutside ServerState = "outside"
	// StateUnconfirmed means flagged for a sign that it, or some of its data, is not at its stated site.
	StateUnconfirmed ServerState = "unconfirmed"
	// StateUnprovable means not confirmed, through no fault of the server that can be seen.
	StateUnprovable ServerState = "unprovable"
	// StateSilent means no verdict for two intervals with no known outage, or none yet.
	StateSilent ServerState = "silent"
)

// ServerStates lists the states in the order that they are shown.
var ServerStates = []ServerState{StateConfirmed, StateOutside, StateUnconfirmed, StateUnprovable, StateSilent}

// Cause says why a server is in its state.
type Cause string

// The causes of StateUnconfirmed, of StateUnprovable and of StateSilent. CauseNotAtSite, CauseTwoPlaces and
// CauseSharedAddress can also come with StateConfirmed.
const (
	CauseNotAtSite       Cause = "not_at_site"
	CauseTooFar          Cause = "too_far"
	CauseSlower          Cause = "slower_than_usual"
	CauseUnreachable     Cause = "verifiers_unreachable"
	CauseAddressMismatch Cause = "address_mismatch"
	CauseDataNotProven   Cause = "data_not_proven"
	CauseSlowAnswers     Cause = "slow_answers"
	CauseTwoPlaces       Cause = "two_places"
	CauseSharedAddress   Cause = "shared_address"
	// CauseFlaggedBeforeEdit continues a flag whose cause was about a region, position or commitment that has been replaced.
	CauseFlaggedBeforeEdit Cause = "flagged_before_edit"

	CauseFitsSite   Cause = "fits_site"
	CauseRechecking Cause = "rechecking"
	CauseDisputed   Cause = "disputed"
	CauseOutage     Cause = "service_outage"

	CauseNew          Cause = "new"
	CauseNoKey        Cause = "no_key"
	CauseNeverChecked Cause = "never_checked"
	CauseStopped      Cause = "stopped"
)

// FleetQuery narrows the servers that a FleetStatus lists. Only Label narrows its counts too.
type FleetQuery struct {
	// Label keeps the servers that have it, and shows no other label.
	Label string
	Site  string
	State ServerState
	// Flagged keeps only the servers that need attention.
	Flagged bool
	// Limit, if set, asks for a page of so many servers, up to LargeFleet. After is the Next of the page before.
	Limit int
	After string
}

// FleetStatus is the state of a tenant's servers.
type FleetStatus struct {
	Tenant string `json:"tenant"`
	// Label is set if it has only the servers with that.
	Label string    `json:"label,omitzero"`
	At    time.Time `json:"at"`
	// Seq is the last of the tenant's verdicts that it takes into account, or with a Label 0.
	Seq uint64 `json:"seq"`
	Tally
	// ProvedData counts the confirmed servers that proved their data, and not only a key.
	ProvedData int            `json:"proved_data,omitzero"`
	Sites      []SiteStatus   `json:"sites"`
	Servers    []ServerStatus `json:"servers"`
	// Next is set if more servers match than this page has.
	Next string `json:"next,omitzero"`
	// Outages are the service's own that are still going on.
	Outages []Outage `json:"outages"`
}

// Tally counts servers.
type Tally struct {
	// States has an entry for each of ServerStates.
	States  map[ServerState]int `json:"states"`
	Flagged int                 `json:"flagged"`
}

// SiteStatus counts the servers of one site that are promised to one region.
type SiteStatus struct {
	Site   string `json:"site"`
	Region string `json:"region"`
	// Position is that of the site's first server.
	Position Point `json:"position"`
	Tally
}

// ServerStatus is one server's state.
type ServerStatus struct {
	Server
	State ServerState `json:"state"`
	Cause Cause       `json:"cause,omitzero"`
	// Flagged says that it needs attention: it is outside, unconfirmed, silent and not new, or confirmed with a cause.
	Flagged bool `json:"flagged"`
	// Address is the one that most verifiers last saw.
	Address netip.Addr `json:"address,omitzero"`
	// Challenge names its last verdict: that of the check saved at CheckedAt, or of a follow-up of it.
	Challenge   string    `json:"challenge,omitzero"`
	CheckedAt   time.Time `json:"checked_at,omitzero"`
	ConfirmedAt time.Time `json:"confirmed_at,omitzero"`
}

// Outage is a time in which the service could not be relied on to check servers.
type Outage struct {
	// Region is empty if it was so for all regions.
	Region string    `json:"region,omitzero"`
	From   time.Time `json:"from"`
	To     time.Time `json:"to"`
}

// FleetReport covers the verdicts saved from From until just before To.
type FleetReport struct {
	Tenant string    `json:"tenant"`
	From   time.Time `json:"from"`
	To     time.Time `json:"to"`
	// More says that To is short of what was asked for, and the next report should start there.
	More    bool           `json:"more"`
	Servers []ServerReport `json:"servers"`
}

// ServerReport is one server's record under one key, region and position. A server that was
// changed within the period has several.
type ServerReport struct {
	Server
	// Enrolment tells a server's records apart.
	Enrolment string `json:"enrolment"`
	// From and To are the part of the period in which it was so enrolled.
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
	// Checks are those that a statement counts: no follow-ups, and none whose commitment or border had been replaced.
	Checks    int `json:"checks"`
	Confirmed int `json:"confirmed"`
	// Rejected counts every REJECTED, also those that are not among the checks.
	Rejected     int       `json:"rejected"`
	Inconclusive int       `json:"inconclusive"`
	FirstCheck   time.Time `json:"first_check,omitzero"`
	LastCheck    time.Time `json:"last_check,omitzero"`
	// LongestGapMs is the longest time without a verdict, counting from From and up to To.
	LongestGapMs int64 `json:"longest_gap_ms"`
	// OutageMs is how much of the time from From to To was the service's own outage.
	OutageMs int64 `json:"outage_ms"`
}
