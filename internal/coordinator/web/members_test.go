package web_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
	"regioncheck/internal/coordinator/web"
)

func TestADateThatWasNeverSetDoesNotPassForNone(t *testing.T) {
	device := func(more string) error {
		return web.Unmarshal([]byte(`{"device":{"position":{"lat":1,"lon":1},"accuracy_km":1`+more+`}}`), new(api.Ask))
	}
	for _, date := range []string{`"0001-01-01T00:00:00Z"`, `"0001-01-01T00:00:00.0000000+00:00"`, `"0000-12-31T19:00:00-05:00"`} {
		assert.ErrorContains(t, device(`,"measured_at":`+date), "device.measured_at is in the year 1")
		assert.ErrorContains(t, web.Unmarshal([]byte(`{"expires_at":`+date+`}`), new(api.NewAPIKey)), "expires_at is in the year 1")
	}
	assert.NoError(t, device(""))
	assert.NoError(t, device(`,"measured_at":"2027-01-08T16:00:00Z"`))
}
