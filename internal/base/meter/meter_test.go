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

func TestATotalGivesTheLatestRate(t *testing.T) {
	var total meter.Total
	now, count := time.Now(), uint64(35_000_000)
	play := func(span time.Duration, rate uint64) float64 {
		for end := now.Add(span); now.Before(end); now, count = now.Add(50*time.Millisecond), count+rate/20 {
			total.Note(now, count)
		}
		return total.Rate()
	}
	assert.InDelta(t, 10000, play(5*time.Second, 10000), 1)
	assert.Zero(t, play(10*time.Second, 0))
	count += 10 * 10000 // The count was only out of reach.
	assert.InEpsilon(t, 10000, play(200*time.Millisecond, 10000), 0.05)
}

func TestACountThatIsBehindIsNoBurstOfWork(t *testing.T) {
	var total meter.Total
	now := time.Now()
	for i := range uint64(100) {
		count := 35_000_000 + 2500*i
		if i == 50 { // It is from a replica that has lost its disk.
			count = 0
		}
		now = now.Add(250 * time.Millisecond)
		total.Note(now, count)
		assert.Less(t, total.Rate(), 10100.0)
	}
}
