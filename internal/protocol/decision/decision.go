// Package decision weighs a verdict together with the subject's device. Coordinators, the offline check and the Go
// gate all decide with Of.
package decision

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/geo"
)

// firstNearRule is the first rule whose distances have the protections of CONFIRMED.
const firstNearRule = 2

// CheckNearKm returns what is wrong with a limit on the distance, if anything is.
func CheckNearKm(km float64) error {
	if !(km >= 0 && km <= api.MaxNearKm) {
		return fmt.Errorf("must be from 0 to %d km", api.MaxNearKm)
	}
	return nil
}

// CheckDevice returns what is wrong with a device, if anything is.
func CheckDevice(d api.DevicePosition) error {
	switch {
	case !geo.Point(d.Position).Valid():
		return errors.New("needs a position with lat from -90 to 90 and lon from -180 to 180")
	case !(d.AccuracyKm > 0) || math.IsInf(d.AccuracyKm, 1):
		return errors.New("needs an accuracy above zero")
	}
	return nil
}

// BoundKm is the distance from the region that a verdict proves, which may be infinite.
func BoundKm(f *api.Finding) float64 {
	if f.Rule < firstNearRule || f.MaxKmOutside == nil {
		return math.Inf(1)
	}
	return *f.MaxKmOutside
}

// AtAddress reports whether the verifiers saw some addresses, each in one of the wanted prefixes. With none wanted, any will do.
func AtAddress(f *api.Finding, wanted []netip.Prefix) bool {
	return len(wanted) == 0 || len(f.Addresses) > 0 && !slices.ContainsFunc(f.Addresses, func(text string) bool {
		addr, _ := netip.ParseAddr(text) // No prefix holds the zero Addr.
		return !slices.ContainsFunc(wanted, func(p netip.Prefix) bool { return p.Contains(addr) })
	})
}

// Of decides by what was measured, and ignores any decision that f already has. The device may be nil.
// The doubt is the cause of api.DecisionNeither. With api.DecisionConfirmed it can only be about the device.
func Of(f *api.Finding, wanted []netip.Prefix, nearKm float64, device *api.StatedDevice) (api.Decision, api.Doubt) {
	switch atAddress := AtAddress(f, wanted); {
	case f.Reason == api.ReasonAddressMismatch, !atAddress && len(f.Addresses) > 0:
		return api.DecisionNeither, api.DoubtOtherAddress
	case f.Outcome == api.Confirmed && atAddress:
		return api.DecisionConfirmed, doubtOf(f, device)
	case !atAddress, math.IsInf(BoundKm(f), 1):
		return api.DecisionNeither, api.DoubtUnmeasured
	case BoundKm(f) > nearKm:
		return api.DecisionNeither, api.DoubtTooFar
	}
	if doubt := doubtOf(f, device); doubt != "" {
		return api.DecisionNeither, doubt
	}
	return api.DecisionNear, ""
}

func doubtOf(f *api.Finding, d *api.StatedDevice) api.Doubt {
	switch {
	case d == nil:
		return api.DoubtNoDevice
	case d.KmInside <= 0:
		return api.DoubtDeviceOutside
	case d.KmInside < d.AccuracyKm:
		return api.DoubtDeviceVague
	case f.Outcome == api.Rejected, f.Within == nil,
		geo.DistanceKm(geo.Point(d.Position), geo.Point(f.Within.Centre)) > f.Within.RadiusKm+d.AccuracyKm:
		return api.DoubtDeviceContradicted
	}
	return ""
}
