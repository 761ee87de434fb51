// Package scenario reads the JSON files that say what load and what faults a cluster gets. scenarios/README.md has the format.
package scenario

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"regioncheck/api"
)

// Scenario is one run's cluster, load and faults. Parse fills in every default.
type Scenario struct {
	About string `json:"about,omitempty"`
	// Seed decides positions, links, arrivals and victims, but never nonces or keys.
	Seed    uint64  `json:"seed"`
	Seconds float64 `json:"seconds"`
	Map     string  `json:"map"`
	// Fleet is "first", "planned" or the path of a file. Empty means first.
	Fleet string `json:"fleet,omitempty"`
	// Verifiers holds ids or patterns such as "cmh-*". Empty means the whole fleet.
	Verifiers       []string `json:"verifiers,omitempty"`
	VerifierCPUs    int      `json:"verifier_cpus,omitzero"`
	CoordinatorCPUs int      `json:"coordinator_cpus,omitzero"`
	Coordinators    int      `json:"coordinators"`
	Replicas        int      `json:"replicas"`
	LedgerMbit      float64  `json:"ledger_mbit,omitzero"`
	Zones           Zones    `json:"zones,omitempty"`
	Greedy          *Greedy  `json:"greedy,omitzero"`
	Chores          *Chores  `json:"chores,omitzero"`
	Regulator       string   `json:"regulator,omitzero"`
	Load            []Stream `json:"load"`
	Faults          []Fault  `json:"faults,omitempty"`
}

// Where a stream's provers come from.
const (
	FromPlaces = "places"
	FromSites  = "sites"
)

// How a stream's provers reach verifiers.
const (
	UDP     = "udp"
	Browser = "browser" // WebSocket, with a TLS handshake for every exchange
)

// CheaterKinds lists the keys that Stream.Cheaters may have.
var CheaterKinds = []string{"outside", "delay", "relay", "guess", "replay", "withhold", "forge", "copies", "moved_data", "vpn", "residential"}

// Stream is one tenant's open-loop load.
type Stream struct {
	Tenant string `json:"tenant"`
	// Tenants, if set, divides the subjects between so many tenants, whose names are Tenant and a number.
	Tenants int    `json:"tenants,omitzero"`
	From    string `json:"from"`
	Rate    Rate   `json:"rate"`
	// Regions weighs region ids. Empty means all that From has, by population or servers.
	Regions     map[string]float64 `json:"regions,omitempty"`
	Subjects    int                `json:"subjects"`
	Zipf        float64            `json:"zipf"`
	Hint        float64            `json:"hint"`
	Transport   string             `json:"transport"`
	HoldSeconds float64            `json:"hold_seconds"`
	Resubmit    float64            `json:"resubmit"`
	// P256 is the share of subjects whose keys are P-256, as phones' are.
	P256 float64 `json:"p256,omitzero"`
	// PrepareSeconds is how long before its ask a browser starts to open its connections.
	PrepareSeconds float64 `json:"prepare_seconds,omitzero"`
	// Returning is the share of browsers that have lately been checked by the same verifiers.
	Returning float64 `json:"returning,omitzero"`
	// Backend is the latitude and longitude of the tenant's backend. Without it, provers are next to that.
	Backend *[2]float64 `json:"backend,omitzero"`
	// Data has provers prove their data too. Their reads take ReadUs, or else as long as this machine's real ones.
	Data   bool     `json:"data,omitzero"`
	ReadUs *float64 `json:"read_us,omitzero"`
	// Policy is that of every ask.
	Policy   api.Policy         `json:"policy,omitzero"`
	Cheaters map[string]float64 `json:"cheaters,omitempty"`
	Trial    *Trial             `json:"trial,omitzero"`
}

// TenantName names the stream's nth tenant, counting from 1.
func (s *Stream) TenantName(n int) string {
	if s.Tenants == 0 {
		return s.Tenant
	}
	return s.Tenant + "-" + strconv.Itoa(n)
}

// Tenants returns the names of all the streams' tenants, in order.
func (s *Scenario) Tenants() []string {
	var tenants []string
	for _, stream := range s.Load {
		for n := range max(1, stream.Tenants) {
			tenants = append(tenants, stream.TenantName(n+1))
		}
	}
	slices.Sort(tenants)
	return slices.Compact(tenants)
}

// Trial has each ask carry a device, near_km and a reference. An honest device gives its true position, and a cheater's
// fakes one inside the region.
type Trial struct {
	NearKm     float64 `json:"near_km"`
	PatienceMs int     `json:"patience_ms,omitzero"`
	// The reference stands for the tenant's present check, which passes these shares at random.
	PassHonest   float64 `json:"pass_honest"`
	PassCheaters float64 `json:"pass_cheaters"`
}

// UnmarshalJSON starts from the defaults, because zero is a meaningful hint or resubmit share.
func (s *Stream) UnmarshalJSON(data []byte) error {
	type plain Stream
	*s = Stream{From: FromPlaces, Subjects: 1_000_000, Hint: 1, Transport: UDP, Resubmit: 0.01}
	return json.Unmarshal(data, (*plain)(s), json.RejectUnknownMembers(true))
}

// Rate is a list of [second, checks a second] points, joined by straight lines.
type Rate [][2]float64

// At returns the checks a second at a moment. Before the first point and after the last, the rate stays level.
func (r Rate) At(second float64) float64 {
	if second < r[0][0] {
		return r[0][1]
	}
	for i := 1; i < len(r); i++ {
		if a, b := r[i-1], r[i]; second < b[0] {
			return a[1] + (b[1]-a[1])*(second-a[0])/(b[0]-a[0])
		}
	}
	return r[len(r)-1][1]
}

// RateAt returns the checks a second that all streams together ask for at a moment.
func (s *Scenario) RateAt(second float64) float64 {
	total := 0.0
	for _, stream := range s.Load {
		total += stream.Rate.At(second)
	}
	return total
}

// Action is what a fault does to its victims.
type Action string

// The faults.
const (
	Kill   Action = "kill"   // SIGKILL, then a restart on the same disk
	Pause  Action = "pause"  // SIGSTOP, then SIGCONT
	Cut    Action = "cut"    // no traffic to or from it
	Wipe   Action = "wipe"   // as Kill, but it returns with an empty data folder
	Lie    Action = "lie"    // a verifier signs for cheaters the round trip that helps them most
	Rewind Action = "rewind" // as Kill, but it returns with its data as it was before the load

	CutFromCoordinators Action = "cut_from_coordinators" // no traffic between it and any coordinator
	SlowDisk            Action = "slow_disk"             // each of its syncs takes 300 ms longer
	SlowLink            Action = "slow_link"             // what it sends to coordinators and replicas takes longer
	BlockProbes         Action = "block_probes"          // no prover reaches the verifier, and its heartbeats go on

	// CutWithZone is what the cut of a zone does to each of its nodes, which still reach each other. No file names it.
	CutWithZone Action = "cut_with_zone"
)

// Cuts reports whether the fault is one of the network.
func (a Action) Cuts() bool {
	return a == Cut || a == CutWithZone || a == CutFromCoordinators || a == BlockProbes
}

// Actions lists every fault.
var Actions = []Action{Kill, Pause, Cut, Wipe, Rewind, CutFromCoordinators, SlowDisk, SlowLink, BlockProbes, Lie}

// Fault is one planned failure. Times are seconds from the start of the load.
type Fault struct {
	At  float64 `json:"at"`
	Do  Action  `json:"do"`
	Who string  `json:"who"`
	// For is zero for a fault that lasts until the load ends.
	For float64 `json:"for,omitzero"`
	Lag
}

// Lag is what a slow link adds: a fixed delay, and up to JitterMs more at random.
type Lag struct {
	DelayMs  float64 `json:"delay_ms,omitzero"`
	JitterMs float64 `json:"jitter_ms,omitzero"`
}

// Draw returns the extra delay of one message.
func (l Lag) Draw() time.Duration { return Duration((l.DelayMs + l.JitterMs*rand.Float64()) / 1000) }

// OnEach is what the fault does to each of its victims.
func (f Fault) OnEach() Action {
	if who, _ := ParseWho(f.Who); f.Do == Cut && who.Zone != "" {
		return CutWithZone
	}
	return f.Do
}

// End returns the second at which f heals.
func (s *Scenario) End(f Fault) float64 {
	if f.For == 0 {
		return s.Seconds
	}
	return f.At + f.For
}

// Duration converts a scenario's seconds.
func Duration(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}
