package api

import "time"

// MaxNearKm is the largest Ask.NearKm. It is just short of the distance that all of the Earth is within.
const MaxNearKm = 20_000

// DevicePosition is what the subject's own location check says. The service cannot check it, and takes the tenant's word.
type DevicePosition struct {
	Position Point `json:"position" member:"required"`
	// AccuracyKm is how far from Position the device may be.
	AccuracyKm float64 `json:"accuracy_km" member:"required"`
	// MeasuredAt is when the position was measured. It can add DoubtDeviceStale or shorten the verdict's life, and travel is timed by it.
	MeasuredAt time.Time `json:"measured_at,omitzero"`
	// Flags are what the platform knows against the position. Any of them gives DoubtDeviceFlagged.
	Flags []DeviceFlag `json:"flags,omitempty"`
}

// MaxAccuracyKm is the poorest accuracy that an ask's device may state. Such a circle holds the whole Earth.
const MaxAccuracyKm = 20_016

// MaxDeviceAgeSeconds is how long before or after its challenge a device's position may be dated.
const MaxDeviceAgeSeconds = 120

// DeviceFlag is something that a platform knows against its own position.
type DeviceFlag string

// The flags.
const (
	// FlagMocked means that software supplied the position.
	FlagMocked   DeviceFlag = "mocked"
	FlagEmulator DeviceFlag = "emulator"
	FlagRooted   DeviceFlag = "rooted"
	// FlagTampered means that the app failed the platform's check of its integrity.
	FlagTampered      DeviceFlag = "tampered"
	FlagRemoteControl DeviceFlag = "remote_control"
)

// StatedDevice is an ask's Device, as its verdict gives it.
type StatedDevice struct {
	DevicePosition
	// KmInside is how far Position is inside the border, rounded down to a metre. It is zero or less outside.
	KmInside float64 `json:"km_inside"`
	// AgeSeconds is from MeasuredAt to the challenge's issue, rounded away from zero, or before DatedRule up.
	// It is negative if the device's clock is ahead.
	AgeSeconds int64 `json:"age_seconds,omitzero"`
	// Excluded says that the discs of two valid reports each miss the circle of Position and AccuracyKm. It needs DiscsRule.
	Excluded bool `json:"excluded,omitzero"`
	// StatedBy is always StatedByTenant, as a reminder that the position was not measured.
	StatedBy string `json:"stated_by"`
}

// StatedByTenant is the StatedBy of every device.
const StatedByTenant = "tenant"

// Decision is what a verdict and a device show together.
type Decision string

// The decisions.
const (
	// DecisionConfirmed is a CONFIRMED verdict that is clear of any zones. Since DiscsRule, neither its device nor its travel
	// speaks against it. Before, they only add a Doubt.
	DecisionConfirmed Decision = "confirmed"
	// DecisionNear rests on the device, which says that it is wholly inside. Timing proves the key near, and does not contradict it.
	DecisionNear    Decision = "near"
	DecisionNeither Decision = "neither"
)

// Doubt says what is wrong with a verdict or with a device.
type Doubt string

// The doubts, in the order in which they are looked for.
const (
	// DoubtOtherAddress means that the verifiers saw an address that is not wanted.
	DoubtOtherAddress Doubt = "other_address"
	// DoubtUnmeasured means that the verdict has no bound, as when probes are blocked.
	DoubtUnmeasured Doubt = "unmeasured"
	DoubtTooFar     Doubt = "too_far"
	// DoubtTCPGap means that the ask had MaxTCPGapMs, and that the gap is over it or was not measured. No CONFIRMED has it.
	DoubtTCPGap Doubt = "tcp_gap"
	// DoubtInZone means that the subject is in an exclusion zone.
	DoubtInZone Doubt = "in_zone"
	// DoubtImpossibleTravel means that the subject cannot have come from where an earlier verdict put it.
	DoubtImpossibleTravel Doubt = "impossible_travel"
	// DoubtDeviceFlagged means that the ask's device has a flag.
	DoubtDeviceFlagged Doubt = "device_flagged"
	// DoubtDeviceStale means that the date of its position is more than MaxDeviceAgeSeconds from the challenge's.
	DoubtDeviceStale Doubt = "device_stale"
	DoubtNoDevice    Doubt = "no_device"
	// DoubtDeviceOutside means that the device's position is outside the region.
	DoubtDeviceOutside Doubt = "device_outside"
	// DoubtDeviceVague means that the position is inside, but by less than its accuracy.
	DoubtDeviceVague Doubt = "device_vague"
	// DoubtDeviceContradicted means that a holder of the key was outside, or where the device cannot be.
	DoubtDeviceContradicted Doubt = "device_contradicted"
	// DoubtZonesUnproven means that timing does not rule the zones out, and that the device's word is lacking or not wanted.
	DoubtZonesUnproven Doubt = "zones_unproven"
)

// Network is the kind of link behind an address. It is the tenant's word, and changes nothing else in a verdict. A cheater
// cannot have a carrier's address without crossing a carrier's link, so each kind can have a NearKm of its own.
type Network string

// The kinds of network.
const (
	NetworkFibre Network = "fibre"
	// NetworkCable is also for DSL, and for a home whose kind of line is not known.
	NetworkCable     Network = "cable"
	NetworkMobile    Network = "mobile"
	NetworkSatellite Network = "satellite"
	NetworkBusiness  Network = "business"
	// NetworkHosting is a data centre, as most VPNs' exits are.
	NetworkHosting Network = "hosting"
)

// Reference is what a tenant's other location check said of the same subject. It changes nothing in a verdict, and
// is kept so that the two checks can be compared.
type Reference string

// The references.
const (
	ReferencePass Reference = "pass"
	ReferenceFail Reference = "fail"
)
