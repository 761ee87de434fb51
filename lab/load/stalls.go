package load

import (
	"slices"

	"regioncheck/api"
)

// HasVoidReport reports whether a verdict went without a verifier that paused or fell silent, as a busy machine makes them.
func HasVoidReport(verdict api.Verdict) bool {
	return slices.ContainsFunc(verdict.Evidence.Measurements, func(m api.Measurement) bool {
		return m.Reason == api.DiscardPaused || m.Reason == api.DiscardDown
	})
}
