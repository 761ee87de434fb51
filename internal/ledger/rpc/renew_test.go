package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestBBRIsRenewedInTimeUnlessTheRoundTripHasGrown(t *testing.T) {
	const ms = time.Millisecond
	var r renewal
	var renewed []time.Duration
	for began, at := time.Now(), time.Duration(0); at < 40*time.Second; at += 50 * ms {
		p := path{roundTrip: 22 * ms, least: 20 * ms}
		if at > 15*time.Second && at < 17*time.Second || at > 20*time.Second {
			p.roundTrip = 45 * ms
		}
		if r.due(began.Add(at), func() path { return p }) {
			renewed = append(renewed, at)
		}
	}
	assert.Equal(t, []time.Duration{0, 8 * time.Second, 17 * time.Second}, renewed)
}
