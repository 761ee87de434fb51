package api

import (
	"fmt"
	"time"
)

const (
	// StatementType is the typ of a statement's token.
	StatementType = "regioncheck-statement+jwt"
	// StatementVersion is that of its claims. Version 1 has no gaps, intervals or commitments, and took the servers to
	// have been enrolled all day as they were at its end. Version 2 has no edits, and in it an edit could clear a flag.
	// Version 3 has no edits in gaps, and in it a confirmation could outlast its commitment, border or interval.
	StatementVersion = 4

	// UncleanRun is how many slots in a row with none clean a statement points out.
	UncleanRun = 18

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

// Statement is the service's account of what it measured of a group of servers, from From until just before To. It does not
// say whose fault it was that a verdict was missing, or proved nothing.
type Statement struct {
	Issuer   string    `json:"iss"`
	Version  int       `json:"version"`
	Tenant   string    `json:"tenant"`
	Label    string    `json:"label,omitzero"`
	From     time.Time `json:"from"`
	To       time.Time `json:"to"`
	SignedAt time.Time `json:"signed_at"`
	// Rules is 2 if the statement counts only measurements, outside CountedEarlier. Releases up to 0.7.0 leave it out.
	Rules int `json:"rules,omitzero"`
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
	// Outages are those that the service noticed. No figure depends on them, outside CountedEarlier.
	Outages []Outage `json:"outages"`
	// Unrecorded are the parts of the period of which the service has no account: it watched none of the tenant's
	// servers, or a restore removed their verdicts before they were counted.
	Unrecorded []Outage `json:"unrecorded"`
	// CountedEarlier are the days that began before cluster version 4. Their figures are repeated as they were counted: the
	// states and incidents include alerts, which may have blamed a server for the service's faults.
	CountedEarlier []Outage `json:"counted_earlier,omitzero"`
	// ClockSteps are the settings of the service's clocks. Dates are as those showed, and lengths are true all the same.
	ClockSteps []ClockStep `json:"clock_steps,omitzero"`
	// CitesOnlyPeriod says that incidents too cite only verdicts that are dated in the period. It is set unless a release up to 0.5.1 counted any part.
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
	// StateMs leaves out the states with no time. A verdict counts for two intervals. StateConfirmed follows a CONFIRMED, which
	// with data must be of a clean slot, StateOutside a REJECTED, and StateUnprovable any other check. StateSilent is the time with
	// no verdict, for whatever reason. Only days that were counted earlier have StateUnconfirmed.
	StateMs map[ServerState]int64 `json:"state_ms"`
	// FlaggedMs is the time of the incidents.
	FlaggedMs int64 `json:"flagged_ms,omitzero"`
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
	// Changed names the settings: region, site, position, key, data, interval, expect_address, labels, EditJoin or EditReturn.
	// It is empty for an erased server.
	Changed []string `json:"changed,omitzero"`
}

// EditReturn says that a server was enrolled again, or got the statement's label again. Any other changes in that Edit
// are those since its Gap began.
const EditReturn = "return"

// EditJoin says that a server which had no key got one, as when its agent first joins.
const EditJoin = "join"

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
	// Slots are all that began in the row's time, but for any across midnight. One is Clean if a verifier that was fixed
	// beforehand signed that it got no slow answer, Slow if it had a verdict that was not clean, and otherwise Missed. So is one that
	// an edit or the period's end cut short. Days that were counted earlier have no Clean, and leave out the slots that were excused.
	Slots  int `json:"slots"`
	Clean  int `json:"clean,omitzero"`
	Slow   int `json:"slow"`
	Missed int `json:"missed"`
	// UnnoticedPercent is how much of the data its host could have kept far outside throughout, and still got this row.
	// UnnoticedPerMille is the same in thousandths, and is missing for days that were counted earlier.
	UnnoticedPercent  int `json:"unnoticed_percent"`
	UnnoticedPerMille int `json:"unnoticed_per_mille,omitzero"`
	// UncleanRuns counts the runs of UncleanRun slots or more with none clean. If there are any, the longest is given.
	// A run that spans several of a server's rows is counted in the last, and its length leaves out any gap.
	UncleanRuns        int       `json:"unclean_runs,omitzero"`
	LongestUncleanFrom time.Time `json:"longest_unclean_from,omitzero"`
	LongestUncleanMs   int64     `json:"longest_unclean_ms,omitzero"`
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
	// MaxKmOutside is the least distance beyond the border that a check signed, on the day on which that was greatest. Days without
	// checks are left out. It is missing if some day's checks signed none.
	MaxKmOutside *int `json:"max_km_outside,omitzero"`
	// Checks and Confirmed leave out follow-ups.
	Checks    int `json:"checks"`
	Confirmed int `json:"confirmed"`
	// Challenge, if it is cited, names its last confirmation in the period.
	Challenge string `json:"challenge,omitzero"`
}

// Incident is what verdicts proved against one server, on one day or on several running: StateOutside, or with no length
// CauseNotAtSite or CauseTwoPlaces. In days that were counted earlier it can be any flag.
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
	// Challenge, if it is cited, names a verdict that proved it. For an alert, it names the last verdict at From.
	Challenge string `json:"challenge,omitzero"`
}

// BorderUse is a version of a region that the tenant's servers were checked against, first at From and last at To.
// From is before the period if a confirmation from then reaches into it.
type BorderUse struct {
	Region string    `json:"region"`
	Hash   string    `json:"hash"`
	From   time.Time `json:"from"`
	To     time.Time `json:"to"`
	// Owner is missing in statements of releases up to 0.7.0.
	Owner BorderOwner `json:"owner,omitzero"`
	// Within is a circle that holds all of the region, unless a recovery has lost its border.
	Within *Circle `json:"within,omitzero"`
}

// Describe says whose the border is and where it lies, as a sentence without its full stop.
func (b *BorderUse) Describe() string {
	text := b.Region + " may have been drawn by the tenant"
	switch b.Owner {
	case SharedBorder:
		text = b.Region + " is the operator's, for all tenants"
	case TenantsBorder:
		text = b.Region + " is the tenant's own border, whatever its name"
	}
	if b.Within != nil {
		text += fmt.Sprintf(", and lies within %.0f km of latitude %.2f, longitude %.2f", b.Within.RadiusKm, b.Within.Centre.Lat, b.Within.Centre.Lon)
	}
	return text
}

// BorderOwner says who drew a border.
type BorderOwner string

// The owners.
const (
	// SharedBorder is one that the service's operator has given to all tenants under that name.
	SharedBorder BorderOwner = "shared"
	// TenantsBorder is the tenant's own, whatever it is called.
	TenantsBorder BorderOwner = "tenant"
)
