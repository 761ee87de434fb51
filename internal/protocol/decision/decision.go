// Package decision weighs a verdict together with the subject's device. Coordinators, the offline check and the Go
// gate all decide with Of.
//
// A verdict's life and travel are not stored, but follow from its record each time that it is signed. So a change to the
// results of LifeSeconds or TravelOf needs a new rule, as one to the judge's does.
package decision

import (
	"cmp"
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
	case !d.MeasuredAt.IsZero() && (d.MeasuredAt.UnixMilli() <= 0 || d.MeasuredAt.UTC().Year() > 9999):
		return errors.New("needs a measured_at in the years from 1970 to 9999")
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

// Limits are what an ask, or a gate, will take.
type Limits struct {
	// Addresses must hold those that the verifiers saw, unless it is empty.
	Addresses []netip.Prefix
	NearKm    float64
	// ZonesByDevice takes the device's word that it is clear of the zones.
	ZonesByDevice bool
	// ConfirmedDespite lists those of AgainstConfirmed that do not stop a CONFIRMED.
	ConfirmedDespite []api.Doubt
}

// AgainstConfirmed are the doubts that stop a CONFIRMED, in the order in which they are looked for. Timing locates only the
// key, and each of these suggests that the subject is not with it. That a device is missing or vague suggests nothing.
var AgainstConfirmed = []api.Doubt{
	api.DoubtImpossibleTravel, api.DoubtDeviceFlagged, api.DoubtDeviceStale, api.DoubtDeviceOutside, api.DoubtDeviceContradicted,
}

// ClearOfZones reports whether the region has no zones, or the subject is clear of them on evidence that is wanted.
func ClearOfZones(f *api.Finding, byDevice bool) bool {
	return f.Zones == nil || f.Zones.Status == api.ZonesProvenClear || byDevice && f.Zones.Status == api.ZonesDeviceClear
}

// Of decides by what was measured, and ignores any decision that f already has. The device may be nil.
// The doubt is the cause of api.DecisionNeither. With api.DecisionConfirmed it is one that does not stop a CONFIRMED.
func Of(f *api.Finding, limits Limits, device *api.StatedDevice) (api.Decision, api.Doubt) {
	doubts := Doubts(f, limits, device)
	first := cmp.Or(doubts...)
	switch {
	case f.Outcome != api.Confirmed && first == "":
		return api.DecisionNear, ""
	case f.Outcome != api.Confirmed, first == api.DoubtOtherAddress, first == api.DoubtUnmeasured, first == api.DoubtInZone:
		return api.DecisionNeither, first
	}
	if against := ConfirmedDoubt(f, device, limits.ConfirmedDespite...); against != "" {
		return api.DecisionNeither, against
	}
	switch {
	case !slices.Contains(doubts, api.DoubtZonesUnproven):
		return api.DecisionConfirmed, first
	case f.Rule >= api.ItemisedRule:
		return api.DecisionNeither, api.DoubtZonesUnproven
	}
	return api.DecisionNeither, first // It may be one that stops no CONFIRMED.
}

// Doubts returns all that hold, in their order. The device may be nil. One that is only the result of another is left
// out: a verdict that has no place for the key contradicts no device.
func Doubts(f *api.Finding, limits Limits, d *api.StatedDevice) (doubts []api.Doubt) {
	note := func(doubt api.Doubt, holds bool) {
		if holds {
			doubts = append(doubts, doubt)
		}
	}
	atAddress, mismatch := AtAddress(f, limits.Addresses), f.Reason == api.ReasonAddressMismatch
	confirmed, boundKm := f.Outcome == api.Confirmed, BoundKm(f)
	unbounded := !confirmed && math.IsInf(boundKm, 1)
	inZone := f.Zones != nil && f.Zones.Status == api.ZonesInside
	inside := d != nil && d.KmInside > 0

	note(api.DoubtOtherAddress, mismatch || !atAddress && len(f.Addresses) > 0)
	note(api.DoubtUnmeasured, !mismatch && (unbounded || !atAddress && len(f.Addresses) == 0))
	note(api.DoubtTooFar, !confirmed && !unbounded && boundKm > limits.NearKm)
	note(api.DoubtTCPGap, HasTCPGap(f) && (f.TCPGapMs != nil || !unbounded))
	note(api.DoubtInZone, inZone)
	note(api.DoubtImpossibleTravel, f.Travel != nil && f.Travel.Impossible)
	note(api.DoubtDeviceFlagged, f.Device != nil && len(f.Device.Flags) > 0)
	note(api.DoubtDeviceStale, isStale(f.Device))
	note(api.DoubtNoDevice, d == nil)
	note(api.DoubtDeviceOutside, d != nil && !inside)
	note(api.DoubtDeviceVague, inside && d.KmInside < d.AccuracyKm)
	note(api.DoubtDeviceContradicted, inside && (f.Within != nil || !unbounded) && isContradicted(f, d))
	note(api.DoubtZonesUnproven, !inZone && !ClearOfZones(f, limits.ZonesByDevice))
	return doubts
}

// HasTCPGap reports whether the ask had a limit on the gap that is not shown to be met. A key that is proven inside has no need to.
func HasTCPGap(f *api.Finding) bool {
	return f.MaxTCPGapMs != 0 && f.Outcome != api.Confirmed && (f.TCPGapMs == nil || *f.TCPGapMs > float64(f.MaxTCPGapMs))
}

// StatedDoubt returns any doubt that comes from the ask's previous verdict, or from its device's flags or date.
// It stands even if a gate is given another device.
func StatedDoubt(f *api.Finding, except ...api.Doubt) api.Doubt {
	counts := func(doubt api.Doubt) bool { return !slices.Contains(except, doubt) }
	switch {
	case f.Travel != nil && f.Travel.Impossible && counts(api.DoubtImpossibleTravel):
		return api.DoubtImpossibleTravel
	case f.Device == nil:
		return ""
	case len(f.Device.Flags) > 0 && counts(api.DoubtDeviceFlagged):
		return api.DoubtDeviceFlagged
	case isStale(f.Device) && counts(api.DoubtDeviceStale):
		return api.DoubtDeviceStale
	}
	return ""
}

// ConfirmedDoubt returns the first of AgainstConfirmed that holds and is not excepted. It goes by the facts, so that no doubt
// hides another. The device may be nil.
func ConfirmedDoubt(f *api.Finding, d *api.StatedDevice, except ...api.Doubt) api.Doubt {
	doubt := StatedDoubt(f, except...)
	if doubt != "" || d == nil {
		return doubt
	}
	if d.KmInside <= 0 {
		doubt = api.DoubtDeviceOutside
	} else if isContradicted(f, d) {
		doubt = api.DoubtDeviceContradicted
	}
	if slices.Contains(except, doubt) {
		return ""
	}
	return doubt
}

// SameDoubts reports whether a gate finds the same doubts in two findings of one ask, whichever it is told to take.
func SameDoubts(a, b *api.Finding) bool {
	return DoubtOf(a, a.Device) == DoubtOf(b, b.Device) && (a.Device == nil || isContradicted(a, a.Device) == isContradicted(b, b.Device))
}

func isStale(d *api.StatedDevice) bool {
	return d != nil && max(d.AgeSeconds, -d.AgeSeconds) > api.MaxDeviceAgeSeconds
}

// DoubtOf returns why the device's word cannot be taken, if it cannot. The device may be nil.
func DoubtOf(f *api.Finding, d *api.StatedDevice) api.Doubt {
	if doubt := StatedDoubt(f); doubt != "" {
		return doubt
	}
	switch {
	case d == nil:
		return api.DoubtNoDevice
	case d.KmInside <= 0:
		return api.DoubtDeviceOutside
	case d.KmInside < d.AccuracyKm:
		return api.DoubtDeviceVague
	case isContradicted(f, d):
		return api.DoubtDeviceContradicted
	}
	return ""
}

// isContradicted holds for any device once the discs have excluded the ask's: a gate has no discs to test another against.
func isContradicted(f *api.Finding, d *api.StatedDevice) bool {
	return f.Outcome == api.Rejected && d.KmInside > 0 || f.Device != nil && f.Device.Excluded || !bearsOut(f.Within, circleOf(d))
}

// bearsOut reports whether timing has a place for the key, and the device's circle meets it.
func bearsOut(within, device *api.Circle) bool {
	return within != nil && kmApart(device, within) <= within.RadiusKm+device.RadiusKm
}
