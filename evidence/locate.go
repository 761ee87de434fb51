package evidence

import (
	"context"
	"fmt"
	"math"

	"regioncheck/api"
	"regioncheck/internal/protocol/decision"
)

// Device is what the subject's own location check says. All of it comes from that check, and none from the verdict.
type Device struct {
	Position api.Point
	// AccuracyKm is how far from Position the device may be.
	AccuracyKm float64
	// KmInside is how far Position is inside the region's border: zero or less if it is outside.
	KmInside float64
}

// Result is what a verdict and a device show together.
type Result = api.Decision

// Doubt says what is wrong with a verdict or with a device.
type Doubt = api.Doubt

// The results and the doubts, which package api describes.
const (
	Confirmed = api.DecisionConfirmed
	Near      = api.DecisionNear
	Neither   = api.DecisionNeither

	DoubtOtherAddress       = api.DoubtOtherAddress
	DoubtUnmeasured         = api.DoubtUnmeasured
	DoubtTooFar             = api.DoubtTooFar
	DoubtTCPGap             = api.DoubtTCPGap
	DoubtNoDevice           = api.DoubtNoDevice
	DoubtDeviceOutside      = api.DoubtDeviceOutside
	DoubtDeviceVague        = api.DoubtDeviceVague
	DoubtDeviceContradicted = api.DoubtDeviceContradicted
	DoubtDeviceFlagged      = api.DoubtDeviceFlagged
	DoubtDeviceStale        = api.DoubtDeviceStale
	DoubtImpossibleTravel   = api.DoubtImpossibleTravel
	DoubtInZone             = api.DoubtInZone
	DoubtZonesUnproven      = api.DoubtZonesUnproven
)

// Location is Locate's answer.
type Location struct {
	Result Result
	// Doubt is the cause of Neither, and empty with Near. With Confirmed it is DoubtNoDevice, DoubtDeviceVague or one of Want.ConfirmedDespite.
	Doubt Doubt
	// Doubts are all that hold, in their order.
	Doubts []Doubt
	Claims *api.Claims
}

// Locate weighs a verdict and the subject's device. If device is nil it takes the one that the verdict's ask had, if any.
// It gives an answer for every true, fresh verdict for what is wanted, even one of another address. Near needs a bound of
// at most nearKm. Given the ask's own limit, address and ZonesByDevice, and no ConfirmedDespite, the answer is the
// decision that the service signs under api.DiscsRule. Only the ask's device has been tested against each disc.
func (g *Gate) Locate(ctx context.Context, token string, want Want, nearKm float64, device *Device) (*Location, error) {
	if err := checkDistance(nearKm); err != nil {
		return nil, err
	}
	var stated *api.StatedDevice
	if device != nil {
		stated = &api.StatedDevice{DevicePosition: api.DevicePosition{Position: device.Position, AccuracyKm: device.AccuracyKm}, KmInside: device.KmInside}
		if decision.CheckDevice(stated.DevicePosition) != nil || !(math.Abs(device.KmInside) < math.Inf(1)) {
			return nil, fmt.Errorf("%w: a device needs a position, an accuracy above zero and a distance inside the border", ErrBadWant)
		}
	}
	claims, wanted, err := g.read(ctx, token, &want)
	if err != nil {
		return nil, err
	}
	if stated == nil {
		stated = claims.Device
	}
	found := &Location{Claims: claims}
	limits := decision.Limits{Addresses: wanted, NearKm: nearKm, ZonesByDevice: want.ZonesByDevice, ConfirmedDespite: want.ConfirmedDespite}
	finding := want.finding(claims)
	found.Result, found.Doubt = decision.Of(finding, limits, stated)
	found.Doubts = decision.Doubts(finding, limits, stated)
	return found, nil
}
