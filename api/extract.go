package api

import "time"

// The types of a JWT whose claims are ManifestClaims. One with a Label has its own, so that no reader which knows of no labels takes
// it for all of the tenant's verdicts.
const (
	ManifestType      = "regioncheck-manifest+jwt"
	LabelManifestType = "regioncheck-label-manifest+jwt"
)

// ExtractPage is the next records of an extract.
type ExtractPage struct {
	Records []Record `json:"records"`
	// Manifest covers these records and all before them. While More is set, it is the cursor for the following page.
	Manifest string `json:"manifest"`
	More     bool   `json:"more"`
}

// ManifestClaims are the service's signed word for which verdicts of a log match a selection.
type ManifestClaims struct {
	Issuer string `json:"iss"`
	Tenant string `json:"tenant"`
	// The selection, as in an AuditQuery.
	Subject string    `json:"subject,omitzero"`
	Region  string    `json:"region,omitzero"`
	Context string    `json:"context,omitzero"`
	Label   string    `json:"label,omitzero"`
	From    time.Time `json:"from,omitzero"`
	To      time.Time `json:"to,omitzero"`
	After   uint64    `json:"after"`
	// Size and Root are those of the log's tree at the verdict UpTo, where the search ends.
	UpTo uint64 `json:"up_to"`
	Size uint64 `json:"size"`
	Root string `json:"root"`
	// BegunMs is the ledger's time when the search began. 0.6.0 gave none.
	BegunMs int64 `json:"begun_ms,omitzero"`
	// Count verdicts match, of those up to Next. Digest stands for their chains, and is empty if there are none.
	Next   uint64 `json:"next"`
	Count  uint64 `json:"count"`
	Digest string `json:"digest,omitzero"`
	// Complete says that the search has ended. Only then are the other claims given.
	Complete bool `json:"complete"`
	// Expired is the last verdict that has passed the tenant's retention period. No search finds those up to it.
	Expired uint64 `json:"expired,omitzero"`
	// Erased is the last verdict that an erasure may hide: one of Subject or, with only a Context, one of any subject. With a Label it is UpTo.
	Erased uint64 `json:"erased,omitzero"`
}
