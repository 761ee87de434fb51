package catalog

import (
	"time"

	"regioncheck/api"
	"regioncheck/internal/protocol/challenge"
)

var (
	// Verifiers are kept by name.
	Verifiers = NewKind[Verifier]("verifier")
	// Listings are kept by their id. None is ever removed, as verdicts name them.
	Listings = NewKind[Listing]("listing")
)

// Standing is what the survey has found of a verifier's stated position.
type Standing string

// The standings.
const (
	Probation Standing = "probation"
	Active    Standing = "active"
	SetAside  Standing = "set_aside"
)

// Surveys reports whether a verifier with that PeerUDP is surveyed. Only a lab can leave one
// out: there, without a link to emulate distance, every verifier is next to every other.
func (s Settings) Surveys(peerUDP string) bool { return !s.Lab || peerUDP != "" }

// FirstStanding is the standing of a verifier that has just joined or has stated a new position.
func (s Settings) FirstStanding(peerUDP string) Standing {
	if s.Surveys(peerUDP) {
		return Probation
	}
	return Active
}

// Verifier is a member of the fleet.
type Verifier struct {
	// Listing is the id of its current Listing.
	Listing string `json:"listing"`
	// UDP and WebSocket are where provers reach it. PeerUDP, if set, is where other verifiers do.
	UDP       string   `json:"udp"`
	WebSocket string   `json:"websocket,omitzero"`
	PeerUDP   string   `json:"peer_udp,omitzero"`
	Standing  Standing `json:"standing"`
	// Country is as its operator states it, or empty.
	Country string `json:"country,omitzero"`
	// Note says why it is set aside or still on probation, or with whom it is in dispute.
	Note string `json:"note,omitzero"`
	// Draining keeps it out of new challenges. Its reports still count.
	Draining bool `json:"draining,omitzero"`
	// DrainEnds is set if the drain is a roll's, and ends by itself.
	DrainEnds time.Time `json:"drain_ends,omitzero"`
	// DoubtedUntil is when its position was last put in doubt, or cleared of that. Its reports for earlier challenges stay void.
	DoubtedUntil time.Time `json:"doubted_until,omitzero"`
}

// SetStanding gives the verifier a standing. The caller stores it.
func (v *Verifier) SetStanding(tx *Tx, standing Standing) {
	switch {
	case standing != Active:
		v.Doubt(tx)
	case v.Standing != Active && !v.DoubtedUntil.IsZero(): // A coordinator that was behind may have picked it meanwhile.
		v.DoubtedUntil = tx.Now()
	}
	v.Standing = standing
}

// Doubt voids an active verifier's reports for every challenge so far, also in verdicts that are about to be saved.
func (v *Verifier) Doubt(tx *Tx) {
	if v.Standing == Active {
		v.DoubtedUntil = tx.Now()
		tx.VoidJudgements()
	}
}

// RemoveVerifier takes a verifier out of the fleet. That voids its reports, also in verdicts that are about to be saved.
func RemoveVerifier(tx *Tx, name string) {
	Verifiers.Delete(tx, name)
	tx.VoidJudgements()
}

// Listing is a verifier's key and position. Only Revoked ever changes.
type Listing struct {
	api.Listing
	Created time.Time `json:"created"`
	Revoked time.Time `json:"revoked,omitzero"`
}

// PutListing stores the listing, unless it is there already, and returns its id.
func PutListing(tx *Tx, listing api.Listing, now time.Time) string {
	id := challenge.ListingIDOf(listing).String()
	if _, stored := Listings.Read(tx, id); !stored {
		Listings.Put(tx, id, Listing{Listing: listing, Created: now})
	}
	return id
}
