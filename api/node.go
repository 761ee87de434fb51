package api

import (
	"fmt"
	"time"
)

// Limits on the life of a join token.
const (
	DefaultJoinLife = 15 * time.Minute
	MaxJoinLife     = 24 * time.Hour
)

// NodeSpec is what the operator says of a node.
type NodeSpec struct {
	Name string `json:"name"`
	// Role is "ledger", "coordinator" or "verifier".
	Role string `json:"role"`
	// Address is the HOST:PORT at which others reach it: a replica's TCP, a coordinator's HTTPS,
	// a verifier's UDP.
	Address string `json:"address"`
	// Hosts are further names or IP addresses for its certificate, such as a load balancer's.
	Hosts []string `json:"hosts,omitempty"`
	// Zone names the data centre of a replica or a coordinator: nodes that may fail together.
	Zone string `json:"zone,omitzero"`
	// Spare keeps a replica out of the ledger until one of its zone has been dead for five minutes, whose place it then takes.
	Spare bool `json:"spare,omitzero"`

	// NodeAddress is the HOST:PORT at which a coordinator takes verifiers' heartbeats.
	NodeAddress string `json:"node_address,omitzero"`

	// WebSocket is the wss:// URL at which browsers reach a verifier.
	WebSocket string `json:"websocket,omitzero"`
	// PeerUDP is where other verifiers reach it, if that is not Address.
	PeerUDP  string `json:"peer_udp,omitzero"`
	Metro    string `json:"metro,omitzero"`
	Position Point  `json:"position,omitzero"`
	// ErrorKm is how far from Position the verifier can be.
	ErrorKm float64 `json:"error_km,omitzero"`
	// Country is where a verifier is, as a code of ISO 3166-1 such as DE. One with none serves no tenant that has Countries.
	Country string `json:"country,omitzero"`
}

// Node is a member of the cluster, with the state of its keys.
type Node struct {
	NodeSpec
	// Authority is the id of the key that issued the certificate that it uses.
	Authority          string    `json:"authority"`
	CertificateExpires time.Time `json:"certificate_expires"`
	// Fingerprint is that certificate's SHA-256, in hex.
	Fingerprint string `json:"fingerprint,omitzero"`
	// PublicKey is the one in force: a verifier's reports are checked with it, and a coordinator's keyring is encrypted to it.
	PublicKey Bytes `json:"public_key,omitzero"`
	// Rotating says that it has yet to replace keys that it was told to.
	Rotating bool `json:"rotating"`
	// JoinKey is the public key that it traded its join token with, if it had one.
	JoinKey Bytes `json:"join_key,omitzero"`
	// Version is its release, if it has checked in lately.
	Version string `json:"version,omitzero"`
}

// Invitation asks for a token with which one machine can join.
type Invitation struct {
	Node NodeSpec `json:"node"`
	// Replace lets the machine take the place of the node of that name, whose keys are then revoked.
	Replace bool `json:"replace,omitzero"`
	// Force lets it replace a replica that the ledger cannot do without.
	Force bool `json:"force,omitzero"`
	// LifeSeconds is how long the token is good for. Zero means DefaultJoinLife.
	LifeSeconds uint32 `json:"life_seconds,omitzero"`
}

// JoinToken answers an Invitation. It can be used once.
type JoinToken struct {
	Node      NodeSpec  `json:"node"`
	Token     string    `json:"token"`
	ExpiresAt time.Time `json:"expires_at"`
}

// OpenInvitation describes a node's join token that still works.
type OpenInvitation struct {
	Node      NodeSpec  `json:"node"`
	Replace   bool      `json:"replace,omitzero"`
	ExpiresAt time.Time `json:"expires_at"`
	// By is the id of the API key that made it.
	By string `json:"by,omitzero"`
}

// Proposal is a change to the cluster, for its Impact to be judged.
type Proposal struct {
	// Stop names the nodes that would stop, or be removed. Coordinators are judged as removed.
	Stop []string `json:"stop,omitempty"`
	// InTurn says that the replicas in Stop are removed one at a time, in that order, and do not stop together.
	InTurn bool `json:"in_turn,omitzero"`
	// Run describes nodes, new or not, that would work as described.
	Run []NodeSpec `json:"run,omitempty"`
}

// Impact is what stopping some nodes together, or another Proposal, would do.
type Impact struct {
	Nodes []string `json:"nodes"`
	// Safe says that the service would carry on for every region that it serves now.
	Safe bool `json:"safe"`
	// Reasons say why it is not safe.
	Reasons []string `json:"reasons"`
	// Unsurrounded are the regions that would stop being surrounded. A tenant's own is TENANT/NAME.
	Unsurrounded []string `json:"unsurrounded"`
	// Unanchored are those that would lose their last verifier inside.
	Unanchored []string `json:"unanchored"`
	// Drops are other regions, which would lose over a tenth of their confirmed share.
	Drops []Drop `json:"drops"`
}

// What a Drop's shares are of.
const (
	OfArea   = "area"
	OfPeople = "people"
)

// Drop is a region's expected share of confirmations on fibre, from 0 to 1, with some verifiers and without them.
type Drop struct {
	Region string  `json:"region"`
	Of     string  `json:"of"`
	Before float64 `json:"before"`
	After  float64 `json:"after"`
}

// String gives the drop as one of an Impact's Reasons.
func (d Drop) String() string {
	return fmt.Sprintf("%s would go from %.0f%% to %.0f%% of its %s confirmed", d.Region, 100*d.Before, 100*d.After, d.Of)
}

// ListingRecord is a listing with its id and its history.
type ListingRecord struct {
	ID string `json:"id"`
	Listing
	CreatedAt time.Time `json:"created_at"`
	RevokedAt time.Time `json:"revoked_at,omitzero"`
}
