package coordinator

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/challenge"
)

func TestADevicesPositionIsTheHintUnlessTheAskHasOne(t *testing.T) {
	r := newRig(t)
	device, other := &api.DevicePosition{Position: api.Point{Lat: 37.27, Lon: -107.88}, AccuracyKm: 1}, &api.Point{Lat: 40, Lon: -103}
	for given, want := range map[*api.Point]*api.Point{nil: &device.Position, other: other} {
		issued, err := r.Issue(t.Context(), northline, &api.Ask{
			Region: "US-CO", Subject: "ann", SubjectKey: r.colorado.Verifiers[0].Key, Hint: given, Device: device, NearKm: new(100.0),
		})
		require.NoError(t, err)
		terms, err := challenge.Open(issued.Token, r.Keys.SealKey)
		require.NoError(t, err)
		assert.Equal(t, want, terms.Hint)
		assert.Equal(t, device, terms.Device)
	}
}
