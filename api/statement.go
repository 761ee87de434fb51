package api

import "time"

const (
	// StatementType is the typ of a statement's token.
	StatementType = "regioncheck-statement+jwt"
	// StatementVersion is that of its claims. Version 1 has no gaps, intervals or commitments, and took the servers to
	// have been enrolled all day as they were at its end. Version 2 has no edits, and in it an edit could clear a flag.
	// Version 3 has no edits in gaps, and in it a confirmation could outlast its commitment, border or interval.
	StatementVersion = 4

	// StatementTitle is the first line of its text.
	StatementTitle = "RESIDENCY STATEMENT"
	// ServerContext begins the context of a server's checks. Its enrolment follows.
	ServerContext = "fleet:"
	// ErasedServer stands for the name of a server whose verdicts have been erased.
	ErasedServer = "(erased)"
)

// Limits on a statement. Its servers' times and its totals count every incident, listed or not.
const (
	MaxStatementDays = 366
	// MaxServerDays bounds the period's days times its servers.
	MaxServerDays = 2_000_000
	MaxIncidents  = 5000
	MaxEdits      = 5000
	MaxCited      = 1000
)

// StatementQuery says what a statement covers.
type StatementQuery struct {
	// From and To are midnights in UTC. A zero To, or one in the future, means now.
	From, To time.Time
	// Label keeps each server for the time in which it had that label. Empty keeps all.
	Label string
}

// SignedStatement is a residency statement, for people and for programs.
type SignedStatement struct {
	Text string `json:"text"`
	// Token is a JWT whose claims are a Statement. It covers the text too.
	Token string `json:"token"`
}

// Statement is the service's account of where a group of servers stood, from From until just before To.
type Statement struct {
	Issuer   string    `json:"iss"`
	Version  int       `json:"version"`
	Tenant   string    `json:"tenant"`
	Label    string    `json:"label,omitzero"`
	From     time.Time `json:"from"`
	To       time.Time `json:"to"`
	SignedAt time.Time `json:"signed_at"`
	// Speed is the cluster's signal speed. One under LeastSpeed is a lab's.
	Speed float64 `json:"speed"`
	// Checkpoint is of the tenant's log at SignedAt. The period has its verdicts after After, up to Last.
	Checkpoint Checkpoint `json:"checkpoint"`
	After      uint64     `json:"after"`
	Last       uint64     `json:"last"`
	// Erased counts those that had been redacted when they were read, and so count for no server.
	Erased int `json:"erased,omitzero"`

	// WatchedFrom is the first moment of the period at which any of Servers was enrolled, and had the label. From then on
	// each server is in a state or in one of Gaps, which add up to GapMs.
	WatchedFrom time.Time `json:"watched_from,omitzero"`
	Times
	GapMs   int64             `json:"gap_ms,omitzero"`
	Gaps    []Gap             `json:"gaps,omitzero"`
	Servers []ServerStatement `json:"servers"`
	// Edits are the earliest, and MoreEdits counts the rest.
	Edits     []Edit `json:"edits,omitzero"`
	MoreEdits int    `json:"more_edits,omitzero"`
	// Incidents are the gravest, and MoreIncidents counts the rest.
	Incidents     []Incident `json:"incidents"`
	MoreIncidents int        `json:"more_incidents,omitzero"`
	Outages       []Outage   `json:"outages"`
	// Unrecorded are the parts of the period of which the service has no account: it watched none of the tenant's
	// servers, or a restore removed their verdicts before they were counted.
	Unrecorded []Outage `json:"unrecorded"`
	// CountedEarlier are the parts that release 0.5.1 or an earlier one counted, whose figures bugs may have made wrong.
	CountedEarlier []Outage `json:"counted_earlier,omitzero"`
	// ClockSteps are the settings of the service's clocks. Dates are as those showed, and lengths are true all the same.
	ClockSteps []ClockStep `json:"clock_steps,omitzero"`
	// CitesOnlyPeriod says that incidents too cite only verdicts that are dated in the period. It is set unless any part is CountedEarlier.
	CitesOnlyPeriod bool        `json:"cites_only_period,omitzero"`
	Borders         []BorderUse `json:"borders"`
	// TextHash is the SHA-256 of the statement's text, in hexadecimal.
	TextHash string `json:"text_hash"`
}

// ClockStep is one instant, at which the service's clocks were set from one date to another.
type ClockStep struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// Times says for how long one server, or the sum of several, stood where.
type Times struct {
	// StateMs leaves out the states with no time.
	StateMs   map[ServerState]int64 `json:"state_ms"`
	FlaggedMs int64                 `json:"flagged_ms,omitzero"`
}

// Gap is a time in which a server was not enrolled, or did not have the statement's label.
type Gap struct {
	Server string    `json:"server"`
	Number int       `json:"number"`
	From   time.Time `json:"from"`
	To     time.Time `json:"to"`
	// LastedMs is all the time from From to To, except across a ClockStep, or for a server that release 0.2.0 erased.
	LastedMs int64 `json:"lasted_ms,omitzero"`
}

// Edit is a change that the tenant made to a server, also in a Gap from which it came back. A removal is not listed here,
// since it begins a Gap.
type Edit struct {
	Server string    `json:"server"`
	Number int       `json:"number"`
	At     time.Time `json:"at"`
	// Changed names the settings: region, site, position, key, data, interval, expect_address, labels or EditReturn.
	// It is empty for an erased server.
	Changed []string `json:"changed,omitzero"`
}

// EditReturn says that a server was enrolled again, or got the statement's label again. Any other changes in that Edit
// are those since its Gap began.
const EditReturn = "return"

// CommitmentUse is a commitment that a server had to prove, from From until To.
type CommitmentUse struct {
	Data string `json:"data"`
	// Bytes is how much its blocks hold.
	Bytes int64 `json:"bytes"`
	// EnrolledAt is when the server got it, if that is known. Nothing that was written later is covered.
	EnrolledAt time.Time `json:"enrolled_at,omitzero"`
	From       time.Time `json:"from"`
	To         time.Time `json:"to"`
}

// Sampling says how closely a server's data was watched.
type Sampling struct {
	// Slots are those that counted, and include the Slow and the Missed.
	Slots  int `json:"slots"`
	Slow   int `json:"slow"`
	Missed int `json:"missed"`
	// UnnoticedPercent is how much of the data its host could have kept far outside throughout, and still got this row.
	UnnoticedPercent int `json:"unnoticed_percent"`
}

// ServerStatement is a server's time under one enrolment, site, interval and commitment.
type ServerStatement struct {
	// Number counts the statement's servers from 1. The rows of one server have the same.
	Number    int    `json:"number,omitzero"`
	Name      string `json:"name"`
	Region    string `json:"region"`
	Site      string `json:"site"`
	Enrolment string `json:"enrolment"`
	// Proof is what its confirmations located.
	Proof Proof     `json:"proof"`
	From  time.Time `json:"from,omitzero"`
	To    time.Time `json:"to,omitzero"`
	// IntervalSeconds and Commitments are missing for days that release 0.2.0 counted.
	IntervalSeconds int             `json:"interval_seconds,omitzero"`
	Commitments     []CommitmentUse `json:"commitments,omitzero"`
	// Sampling comes with a proof of data.
	Sampling *Sampling `json:"sampling,omitzero"`
	Times
	// Checks and Confirmed leave out follow-ups.
	Checks    int `json:"checks"`
	Confirmed int `json:"confirmed"`
	// Challenge, if it is cited, names its last confirmation in the period.
	Challenge string `json:"challenge,omitzero"`
}

// Incident is the time for which one server was flagged for one cause, on one day or on several running.
type Incident struct {
	Server    string      `json:"server"`
	Enrolment string      `json:"enrolment"`
	State     ServerState `json:"state"`
	Cause     Cause       `json:"cause,omitzero"`
	// Between From and To it was so for LastedMs, in Stretches.
	From      time.Time `json:"from"`
	To        time.Time `json:"to"`
	LastedMs  int64     `json:"lasted_ms"`
	Stretches int       `json:"stretches"`
	// Challenge, if it is cited, names a REJECTED that put the server outside, or else its last verdict at From.
	Challenge string `json:"challenge,omitzero"`
}

// BorderUse is a version of a region that the tenant's servers were checked against, first at From and last at To.
// From is before the period if a confirmation from then reaches into it.
type BorderUse struct {
	Region string    `json:"region"`
	Hash   string    `json:"hash"`
	From   time.Time `json:"from"`
	To     time.Time `json:"to"`
}
