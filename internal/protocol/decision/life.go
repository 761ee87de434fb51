package decision

import "regioncheck/api"

// LifeSeconds returns how long a verdict is fresh: the least of most, the region's longest life, and the time to the border
// or a zone at the region's speed.
//
// CONFIRMED goes by the proven depth. Any other outcome goes by the device's, whatever its decision, since a gate may have
// a wider limit than the ask had. If nothing puts the subject inside, the speed is ignored, so that a gate gives the doubt
// and does not call the verdict stale.
func LifeSeconds(f *api.Finding, most int64) int64 {
	life := float64(most)
	if f.Recheck.MaxSeconds != 0 {
		life = min(life, float64(f.Recheck.MaxSeconds))
	}
	if f.Recheck.SpeedKmh == 0 {
		return int64(life)
	}
	toCross := func(km float64) float64 { return km * secondsPerHour / f.Recheck.SpeedKmh }
	var age float64 // The subject may have been moving since the device was measured.
	if f.Device != nil {
		age = float64(max(f.Device.AgeSeconds, 0))
	}
	switch d := f.Device; {
	case f.MinKmInside != nil:
		life = min(life, toCross(*f.MinKmInside))
	case d != nil && d.KmInside >= d.AccuracyKm && StatedDoubt(f) == "":
		life = min(life, toCross(d.KmInside-d.AccuracyKm)-age)
	}
	switch z := f.Zones; {
	case z != nil && z.Status == api.ZonesProvenClear:
		life = min(life, toCross(z.KmClear))
	case z != nil && z.Status == api.ZonesDeviceClear:
		life = min(life, toCross(z.KmClear)-age)
	}
	return int64(max(life, 0))
}

// MisleadsOlderGates reports whether a gate that knows nothing of zones or of doubts might take a verdict that
// a newer one refuses by default. An earlier rule's token stays as it was first signed.
func MisleadsOlderGates(f *api.Finding) bool {
	switch {
	case !ClearOfZones(f, false):
		return true
	case f.Outcome == api.Confirmed:
		return f.Rule >= api.DiscsRule && ConfirmedDoubt(f, f.Device) != ""
	}
	return StatedDoubt(f) != "" || f.Device != nil && f.Device.Excluded || HasTCPGap(f)
}
