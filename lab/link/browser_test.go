package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
)

func TestAPreparedConnectionIsUnusedUnlessItsVerifierIsCalledAtFirst(t *testing.T) {
	prepared := []string{"called", "spare", "unpicked"}
	assert.Equal(t, 2, Unused(prepared, &api.Challenge{Verifiers: []api.Target{{ID: "called"}, {ID: "spare", Spare: true}, {ID: "new"}}}))
	assert.Equal(t, 3, Unused(prepared, nil))
}

func TestABusyVerifierKeepsOnlyWhatItHasRoomFor(t *testing.T) {
	for rate, want := range map[int]float64{100: 1, 1000: 45875.0 / 180_000} {
		r, kept := rooms{rates: map[string]*decaying{}}, 0.0
		for i := range 30 * rate {
			bit := r.visit(time.Duration(i)*time.Second/time.Duration(rate), []api.Target{{ID: "den-1"}})
			if i >= 10*rate {
				kept += float64(bit) / float64(20*rate)
			}
		}
		assert.InDelta(t, want, kept, 0.03, "%d a second", rate)
	}
}
