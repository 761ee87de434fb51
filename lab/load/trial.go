package load

import (
	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/lab/check/history"
)

// deviceAccuracyKm is about what a phone or a laptop on Wi-Fi reports.
const deviceAccuracyKm = 0.05

// addTrial gives an ask the device and the reference of its stream's trial. A cheater's device says that it is at the disguise.
func (c *check) addTrial(ask *api.Ask, disguise geo.Point) {
	at, passes := disguise, c.trial.PassCheaters
	if c.Kind == history.Honest {
		at, passes = c.Position, c.trial.PassHonest
	}
	ask.Hint, ask.NearKm, ask.Device = nil, &c.trial.NearKm, &api.DevicePosition{Position: api.Point(at), AccuracyKm: deviceAccuracyKm}
	ask.PatienceMs, c.line.PatienceMs = c.trial.PatienceMs, c.trial.PatienceMs
	ask.Network = c.generator.path(at).Map.Network
	if ask.Reference = api.ReferenceFail; c.rng.Float64() < passes {
		ask.Reference = api.ReferencePass
	}
}
