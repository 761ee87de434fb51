package api

import "time"

// RegionOptions say how to read an uploaded boundary file.
type RegionOptions struct {
	// Where has conditions, each PROPERTY=VALUE. A feature is chosen if it has one of the values of each property. Without it all are joined.
	Where []string
	// Layer chooses a member of a zip, or an object of a TopoJSON file.
	Layer string
	// IgnoreMembers names members that are not known to be harmless, and properties that look like rings, to be passed over.
	IgnoreMembers []string
	// Centre overrides the file's own centre, or the derived one.
	Centre *Point
}

// Region is a named area with its history.
type Region struct {
	Name string `json:"name"`
	// Tenant is empty for a region that all tenants share.
	Tenant string `json:"tenant,omitzero"`
	// Versions are in the order that they came into use, so a withdrawal adds one again. New challenges use the last.
	Versions []RegionVersion `json:"versions"`
	// Recheck and ZonesHash are the rule and the exclusion zones that the caller's asks get. The answer to an upload leaves them out.
	Recheck   Recheck `json:"recheck,omitzero"`
	ZonesHash string  `json:"zones_hash,omitzero"`
	// Notes, in the answer to an upload, say what was repaired or ignored.
	Notes []string `json:"notes,omitzero"`
}

// RegionVersion is one upload of a region.
type RegionVersion struct {
	// Hash is the region_hash of the verdicts that rest on this version.
	Hash      string    `json:"hash"`
	CreatedAt time.Time `json:"created_at"`
}

// Withdrawal is what is left after a region's current version is withdrawn.
type Withdrawal struct {
	// Current is the hash of the version that is back in use. It is absent if the region is removed.
	Current string `json:"current,omitzero"`
}

// Shape is the geometry of one version of a region.
type Shape struct {
	Hash   string `json:"hash"`
	Centre Point  `json:"centre"`
	// Encoded is the form that the judge reads and that Hash names.
	Encoded Bytes `json:"encoded"`
}
