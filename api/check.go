// Package api holds the JSON types of regioncheck's HTTP API, version 1.
package api

import (
	"net/netip"
	"time"
)

// Limits on a request. Anything larger is refused before any work is done.
const (
	MaxSubjectBytes = 128
	MaxContextBytes = 256
	// MinVerifiers is the fewest reports that can earn CONFIRMED.
	MinVerifiers = 4
	// MaxVerifiers is the most verifiers that one challenge names.
	MaxVerifiers = 8
	// MaxCheckBytes bounds the body of one ask or one submission.
	MaxCheckBytes = 16 << 10
	// MaxRegions is the most regions that one ask lists.
	MaxRegions = 64
	// MaxBatch is the most asks or submissions in one request.
	MaxBatch = 64
	// MinPatienceMs is also the step in which an ask's patience counts.
	MinPatienceMs = 100
	MaxPatienceMs = 2000
	// MaxTCPGapMs is the widest limit on the gap.
	MaxTCPGapMs = 10_000
)

// ChallengeLife is how long after its issue a challenge can still earn a verdict.
const ChallengeLife = 30 * time.Second

// IdleLife is the longest that a verifier keeps a connection on which no hello has come.
const IdleLife = 15 * time.Second

// Bytes is binary data, written in JSON as standard base64.
type Bytes = []byte

// Point is a position in degrees.
type Point struct {
	Lat float64 `json:"lat" member:"required"`
	Lon float64 `json:"lon" member:"required"`
}

// Circle is everywhere within RadiusKm of Centre.
type Circle struct {
	Centre   Point   `json:"centre"`
	RadiusKm float64 `json:"radius_km"`
}

// Ask is a tenant's request for a challenge.
type Ask struct {
	Region string `json:"region,omitzero"`
	// Regions stands in place of Region, and needs Device. The first that holds the device's position is checked.
	// If none does, the ask is refused with CodeOutsideRegions.
	Regions []string `json:"regions,omitzero"`
	// Subject is the tenant's name for whoever is checked.
	Subject string `json:"subject"`
	// SubjectKey is the subject's public key: "ed25519:" and its 32 bytes, or "p256:" and its compressed point, in unpadded base64url.
	SubjectKey string `json:"subject_key"`
	// Hint is where the subject is thought to be. It steers only which verifiers are picked.
	Hint *Point `json:"hint,omitzero"`
	// ExpectAddress, if set, must hold the address that each verifier sees. Without it, they must
	// all see the same one.
	ExpectAddress Addresses `json:"expect_address,omitzero"`
	// Context comes back in the verdict, and ties it to one purpose, such as a wager.
	Context string `json:"context,omitzero"`
	Policy  Policy `json:"policy,omitzero"`
	// NearKm, if set, gives the verdict a Decision. DecisionNear needs the key to be proven within this distance of the region.
	NearKm *float64 `json:"near_km,omitzero"`
	// Device needs NearKm. Its position also serves as the hint, unless the ask has one.
	Device    *DevicePosition `json:"device,omitzero"`
	Reference Reference       `json:"reference,omitzero" member:"filled"`
	// ZonesByDevice lets the Decision take the device's word that it is clear of the region's zones. A gate must be told too.
	ZonesByDevice bool `json:"zones_by_device,omitzero"`
	// Network is the kind of network that the subject's address is on. It needs cluster version 4.
	Network Network `json:"network,omitzero" member:"filled"`
	// PatienceMs lets verifiers go on probing for up to so long, until the key is proven within NearKm. That takes jitter off
	// the bound. It is from MinPatienceMs to MaxPatienceMs, does not go with Data, and has no effect before cluster version 4.
	PatienceMs int `json:"patience_ms,omitzero"`
	// MaxTCPGapMs has verifiers time TCP as well as the key, and gives DoubtTCPGap unless the gap is shown to be at most this.
	// It is only for provers that use WebSocket, as browsers do. It needs NearKm and cluster version 4.
	MaxTCPGapMs *int `json:"max_tcp_gap_ms,omitzero"`
	// Previous is the token of the subject's last verdict, of any key and region. It needs NearKm, and can only add DoubtImpossibleTravel.
	Previous string  `json:"previous,omitzero" member:"filled"`
	Trigger  Trigger `json:"trigger,omitzero" member:"filled"`
	// Data, if set, is a commitment from `regioncheck data commit`. Each timed answer must then come from that data.
	Data string `json:"data,omitzero" member:"filled"`
	// FreshSeconds, if set, shortens how long after the challenge's issue its verdict is fresh.
	FreshSeconds *int `json:"fresh_seconds,omitzero"`
	// Prepared names verifiers that the subject has connected to. It steers only which are picked.
	Prepared []string `json:"prepared,omitzero"`
	// After asks for a second look, aimed by a check that had no hint. Most are refused with CodeNoSecondLook.
	After *FirstLook `json:"after,omitzero"`
}

// FirstLook is a challenge's token, and the reports that are submitted with it.
type FirstLook struct {
	Token   string  `json:"token"`
	Reports []Bytes `json:"reports"`
}

// PreparationRequest asks which verifiers a check would likely use. It has the hint and the policy that the ask will have.
type PreparationRequest struct {
	Region string `json:"region"`
	Hint   *Point `json:"hint,omitzero"`
	Policy Policy `json:"policy,omitzero"`
}

// Preparation names verifiers for a browser to connect to ahead of its check.
type Preparation struct {
	Verifiers []Likely `json:"verifiers"`
	// IdleMs is IdleLife.
	IdleMs int64 `json:"idle_ms"`
}

// Likely is a verifier that a challenge would likely name. Its fields are as in Target.
type Likely struct {
	ID           string `json:"id"`
	WebSocket    string `json:"websocket"`
	ExpectMicros int64  `json:"expect_us"`
	Spare        bool   `json:"spare,omitzero"`
}

// Challenge is all that a prover needs to be measured and to submit.
type Challenge struct {
	ID string `json:"challenge"`
	// Token lets its bearer submit. It travels only over TLS, and never to a verifier.
	Token      string    `json:"token"`
	SubjectKey string    `json:"subject_key"`
	ExpiresAt  time.Time `json:"expires_at"`
	Verifiers  []Target  `json:"verifiers"`
	// ExpectAddress is the ask's, as prefixes. A prover must not use a connection that it has kept from another address.
	ExpectAddress []netip.Prefix `json:"expect_address,omitempty"`
	// Region is the one that was chosen, if the ask listed several.
	Region string `json:"region,omitzero"`
	// Data is the ask's commitment, if it had one.
	Data string `json:"data,omitzero"`
	// FreshSeconds is set if the ask wanted its verdict fresh for longer than the tenant's setting allows. It is that limit.
	FreshSeconds int `json:"fresh_seconds,omitzero"`
	// PatienceMs is set if the verifiers may probe for so long. Once two have reported a round trip within their NeededMicros,
	// the limit is met, and a prover should stop the others.
	PatienceMs int `json:"patience_ms,omitzero"`
}

// Target is one verifier picked for a challenge.
type Target struct {
	ID        string `json:"id"`
	UDP       string `json:"udp"`
	WebSocket string `json:"websocket,omitzero"`
	Pass      Bytes  `json:"pass"`
	// ExpectMicros is the likely round trip, which paces the prover's retries.
	ExpectMicros int64 `json:"expect_us"`
	// BoundMicros is the longest round trip that counts.
	BoundMicros int64 `json:"bound_us"`
	// Spare says to call it only if another is late, fails or falls short. Spares come last.
	Spare bool `json:"spare,omitzero"`
	// NeededMicros, if set, says that its disc decides the proof, and falls short with a longer round trip.
	NeededMicros int64 `json:"needed_us,omitzero"`
	// Probes, if set, is the most that are worth making.
	Probes int `json:"probes,omitzero"`
}

// Submission hands in the verifiers' reports for a verdict. It is safe to repeat.
type Submission struct {
	Token   string  `json:"token"`
	Reports []Bytes `json:"reports"`
	// WithEvidence asks for the verdict's Evidence as well.
	WithEvidence bool `json:"with_evidence,omitzero"`
}

// Result is the answer to one item of a batch: what the item would have got alone.
type Result[T any] struct {
	OK      *T       `json:"ok,omitzero"`
	Problem *Problem `json:"problem,omitzero"`
}
