package api

import "time"

// Limits on a tenant's fleet.
const (
	MaxServers = 1_000_000
	// MaxListedServers is how many one request may enrol or remove, and one report or statement cover.
	MaxListedServers = 100_000
	// LargeFleet is the most servers in one page of a status. A tenant with more gets a status that is up to a minute old, and
	// the agents of its further servers do not poll.
	LargeFleet        = 50_000
	MaxEnrolmentBytes = 16 << 20
	MaxSiteBytes      = 128
	// A server can have MaxLabels. Those with over FewLabels can have MaxManyLabels between them.
	MaxLabels     = 10_000
	FewLabels     = 16
	MaxManyLabels = 4_000_000
	// MaxServerChangeBytes has room for MaxLabels of any length.
	MaxServerChangeBytes = 1 << 20
	// MaxFollowUps is how many follow-ups one failed check of a server can have.
	MaxFollowUps = 3
	// SiteErrorKm is how far a server may be from its stated position.
	SiteErrorKm = 25

	DefaultInterval = 5 * time.Minute
	MinInterval     = 5 * time.Second
	MaxInterval     = 24 * time.Hour

	DefaultFleetTokenLife = 24 * time.Hour
	MaxFleetTokenLife     = 90 * 24 * time.Hour
)

// Placement is what a tenant says of a server.
type Placement struct {
	// Region is the promised country, or any other region that the tenant can check.
	Region string `json:"region"`
	Site   string `json:"site"`
	// Position is the site's, which must be in the region. It may be up to 25 km out.
	Position Point `json:"position" member:"required"`
	// IntervalSeconds is the longest time between checks. Zero means DefaultInterval.
	IntervalSeconds int `json:"interval_seconds,omitzero"`
	// ExpectAddress holds the addresses that verifiers may see, for a server behind a NAT with several.
	ExpectAddress Addresses `json:"expect_address,omitzero"`
	// Labels name the groups that it is in, such as a customer's servers. A statement covers one.
	// Enrolled with nil, it keeps those that it has.
	Labels []string `json:"labels,omitzero"`
}

// Interval is the longest time between checks.
func (p *Placement) Interval() time.Duration { return time.Duration(p.IntervalSeconds) * time.Second }

// SlotLength is the length of the slots in each of which a server with data gets one challenge. Wherever in their slots
// two challenges fall, they are then an interval apart at most, unless that is under twice MinInterval.
func SlotLength(interval time.Duration) time.Duration { return max(interval/2, MinInterval) }

// SlotPoll is how often the agent of such a server asks whether that challenge is due.
func SlotPoll(interval time.Duration) time.Duration {
	return min(SlotLength(interval)/10, 10*time.Second)
}

// Server is an enrolled server.
type Server struct {
	Name string `json:"name"`
	Placement
	// Key is its public key. Without one it must join with a token, or keeps the key that it has.
	Key string `json:"key,omitzero" member:"filled"`
	// Data is the commitment to its data, which every check must then prove. Enrolled without one, it keeps the one that it has.
	Data string `json:"data,omitzero" member:"filled"`
}

// NoData stands in place of a commitment, and has a server checked for its key alone again.
const NoData = "none"

// Proof says what its checks locate.
func (s *Server) Proof() Proof {
	if s.Data != "" {
		return ProofData
	}
	return ProofKey
}

// Enrolment is what came of enrolling a list of servers.
type Enrolment struct {
	Added     int `json:"added"`
	Changed   int `json:"changed"`
	Unchanged int `json:"unchanged"`
	// Keyless counts the listed servers that have yet to join.
	Keyless int `json:"keyless"`
	// IgnoredColumns are those of a CSV file that mean nothing here.
	IgnoredColumns []string `json:"ignored_columns,omitzero"`
}

// ServerChange changes a server in the fields that are set.
type ServerChange struct {
	Region          string    `json:"region,omitzero" member:"filled"`
	Site            string    `json:"site,omitzero" member:"filled"`
	Position        *Point    `json:"position,omitzero"`
	IntervalSeconds int       `json:"interval_seconds,omitzero"`
	ExpectAddress   Addresses `json:"expect_address,omitzero"`
	Key             string    `json:"key,omitzero" member:"filled"`
	// Data renews its commitment, or is NoData.
	Data string `json:"data,omitzero" member:"filled"`
	// Labels replace its labels. An empty list removes them.
	Labels []string `json:"labels,omitzero"`
}

// NewFleetToken asks for a join token, with which agents enrol their own keys.
type NewFleetToken struct {
	// Placement is given to each new server that joins. Without it, the token admits only servers
	// that are listed already and have no key.
	Placement *Placement `json:"placement,omitzero"`
	// Uses is how many servers may join.
	Uses int `json:"uses"`
	// LifeSeconds is how long the token works. Zero means DefaultFleetTokenLife.
	LifeSeconds int `json:"life_seconds,omitzero"`
}

// FleetToken is a join token. Secret is given only when it is made.
type FleetToken struct {
	ID        string     `json:"id"`
	Placement *Placement `json:"placement,omitzero"`
	UsesLeft  int        `json:"uses_left"`
	ExpiresAt time.Time  `json:"expires_at"`
	Secret    string     `json:"secret,omitzero"`
}

// FleetJoin is an agent's request to enrol its key. It is safe to repeat.
type FleetJoin struct {
	Token  string `json:"token"`
	Tenant string `json:"tenant"`
	Name   string `json:"name"`
	Key    string `json:"key"`
}

// ServiceTime is the ledger's time, which an agent quotes in place of its own.
type ServiceTime struct {
	NowMs int64 `json:"now_ms"`
}

// AgentAsk is an enrolled server's request for a challenge.
type AgentAsk struct {
	Tenant string `json:"tenant"`
	Name   string `json:"name"`
	// NowMs is a ServiceTime from the last minute.
	NowMs int64 `json:"now_ms" member:"required"`
	// ReplyKey is an X25519 public key, new for each ask.
	ReplyKey Bytes `json:"reply_key"`
	// FollowUp, if set, asks for a follow-up. It names a failed check, and then that one's follow-ups so far.
	FollowUp []string `json:"follow_up,omitzero"`
	// UnlessIntervalSeconds, if set, has the ask refused with not_due while that is the server's interval.
	UnlessIntervalSeconds int `json:"unless_interval_seconds,omitzero"`
	// Signature is by the server's key, and covers the fields up to FollowUp.
	Signature Bytes `json:"signature"`
}

// AgentChallenge answers an AgentAsk. Its Token is empty: whoever repeats an ask that they have
// seen must not get one, or they could spoil the server's record with empty submissions.
type AgentChallenge struct {
	Challenge
	// SealedToken is the token in a NaCl sealed box for the ask's ReplyKey.
	SealedToken     Bytes `json:"sealed_token"`
	IntervalSeconds int   `json:"interval_seconds"`
	// NextSlotMs, for a server with data, is how soon to ask again: at its next slot, or sooner if that is far off.
	NextSlotMs int64 `json:"next_slot_ms,omitzero"`
	// NoPolls tells the agent not to ask before its next check whether its interval has changed.
	NoPolls bool `json:"no_polls,omitzero"`
}
