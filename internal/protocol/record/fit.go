package record

import (
	"errors"
	"math"

	"regioncheck/api"
)

var errNotFinite = errors.New("it has a number that is not finite")

// CheckFitToSave returns why an encoded record could not be read back or signed, if it could not. The log keeps a record for
// years and every reader meets it, so this is the last point at which a bug costs only one check.
//
// A token and its evidence are JSON, which has no infinity. Each of their numbers is one of those below, or a whole number.
func CheckFitToSave(body []byte) error {
	rec, err := Decode(body)
	if err != nil {
		return err
	}
	terms, j := &rec.Challenge, &rec.Judgement
	fit := finite(terms.Speed, terms.Recheck.SpeedKmh, j.MaxKmOutside, j.MinKmInside, j.DeviceKmInside, j.Zones.KmClear) && finiteCircle(j.Within)
	if terms.NearKm != nil {
		fit = fit && finite(*terms.NearKm)
	}
	if d := terms.Device; d != nil {
		fit = fit && finite(d.Position.Lat, d.Position.Lon, d.AccuracyKm)
	}
	for _, from := range terms.Origins() {
		fit = fit && finiteCircle(from.Within) && finiteCircle(from.Device)
	}
	for i := range rec.Measurements {
		fit = fit && finite(rec.Measurements[i].RadiusKm*metresPerKm)
	}
	if !fit {
		return errNotFinite
	}
	return nil
}

const metresPerKm = 1000

func finiteCircle(c *api.Circle) bool {
	return c == nil || finite(c.Centre.Lat, c.Centre.Lon, c.RadiusKm)
}

func finite(numbers ...float64) bool {
	for _, n := range numbers {
		if math.IsNaN(n) || math.IsInf(n, 0) {
			return false
		}
	}
	return true
}
