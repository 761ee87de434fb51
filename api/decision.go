package api

// MaxNearKm is the largest Ask.NearKm. It is just short of the distance that all of the Earth is within.
const MaxNearKm = 20_000

// DevicePosition is what the subject's own location check says. The service cannot check it, and takes the tenant's word.
type DevicePosition struct {
	Position Point `json:"position" member:"required"`
	// AccuracyKm is how far from Position the device may be.
	AccuracyKm float64 `json:"accuracy_km" member:"required"`
}

// StatedDevice is an ask's Device, as its verdict gives it.
type StatedDevice struct {
	DevicePosition
	// KmInside is how far Position is inside the border, rounded down to a metre. It is zero or less outside.
	KmInside float64 `json:"km_inside"`
	// StatedBy is always StatedByTenant, as a reminder that the position was not measured.
	StatedBy string `json:"stated_by"`
}

// StatedByTenant is the StatedBy of every device.
const StatedByTenant = "tenant"

// Decision is what a verdict and a device show together.
type Decision string

// The decisions.
const (
	// DecisionConfirmed is a CONFIRMED verdict, whatever the device says.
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
	DoubtNoDevice   Doubt = "no_device"
	// DoubtDeviceOutside means that the device's position is outside the region.
	DoubtDeviceOutside Doubt = "device_outside"
	// DoubtDeviceVague means that the position is inside, but by less than its accuracy.
	DoubtDeviceVague Doubt = "device_vague"
	// DoubtDeviceContradicted means that a holder of the key was outside, or where the device cannot be.
	DoubtDeviceContradicted Doubt = "device_contradicted"
)

// Reference is what a tenant's other location check said of the same subject. It changes nothing in a verdict, and
// is kept so that the two checks can be compared.
type Reference string

// The references.
const (
	ReferencePass Reference = "pass"
	ReferenceFail Reference = "fail"
)
