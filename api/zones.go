package api

// Limits on one region's exclusion zones.
const (
	MaxZones         = 2000
	MaxZoneNameBytes = 128
)

// Clearance says what is known of a subject and a region's exclusion zones.
type Clearance string

// The statuses. A gate takes only the first, unless it is told to take the second too.
const (
	// ZonesProvenClear means that timing puts a holder of the key outside every zone, with the protections of CONFIRMED.
	ZonesProvenClear Clearance = "proven_clear"
	// ZonesDeviceClear means that only the device says so, by more than its accuracy, and that nothing puts it in doubt.
	ZonesDeviceClear Clearance = "device_clear"
	// ZonesInside means that the device or timing puts the subject in a zone.
	ZonesInside  Clearance = "inside"
	ZonesUnknown Clearance = "unknown"
)

// ZoneFinding is what a verdict says of its region's exclusion zones.
type ZoneFinding struct {
	// Hash is the version of the zones. It is no part of the region's hash.
	Hash   string    `json:"hash"`
	Status Clearance `json:"status"`
	// Name is the zone's, with ZonesInside.
	Name string `json:"name,omitzero"`
	// KmClear is the least distance to any zone, on the word of whatever Status names.
	KmClear float64 `json:"km_clear,omitzero"`
	// ByDevice is the ask's ZonesByDevice.
	ByDevice bool `json:"by_device,omitzero"`
}

// ZoneOptions say how to read an uploaded file of zones.
type ZoneOptions struct {
	// Where, Layer and IgnoreMembers are as in RegionOptions.
	Where         []string
	Layer         string
	IgnoreMembers []string
	// NameBy is the property that names each zone. It is "name" if empty.
	NameBy string
}

// ZoneLayer is a region's exclusion zones, with their history.
type ZoneLayer struct {
	Region string `json:"region"`
	// Tenant is empty for zones that all tenants share.
	Tenant string `json:"tenant,omitzero"`
	// Hash is the version that new challenges use, which has Count zones.
	Hash  string `json:"hash"`
	Count int    `json:"count"`
	// Versions are in the order of upload.
	Versions []RegionVersion `json:"versions"`
	// Notes, in the answer to an upload, say what was repaired or ignored.
	Notes []string `json:"notes,omitzero"`
}
