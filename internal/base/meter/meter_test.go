package meter_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/base/meter"
)

func TestAReadingHasTheLeastWaitSinceWorkWasLastServed(t *testing.T) {
	const ms = time.Millisecond
	var m meter.Meter
	start := time.Now()
	m.Enter(start, 5)
	assert.Equal(t, 30*ms, m.Read(start.Add(30*ms)).Silent)
	m.Leave(start.Add(40*ms), 2, 40*ms)
	m.Leave(start.Add(45*ms), 1, 7*ms)
	m.Leave(start.Add(50*ms), 2, 50*ms)
	assert.Equal(t, meter.Reading{Span: 60 * ms, Arrived: 5, Served: 5, Wait: 7 * ms}, m.Read(start.Add(60*ms)))
	assert.Equal(t, meter.Reading{Span: 20 * ms}, m.Read(start.Add(80*ms)))
}
