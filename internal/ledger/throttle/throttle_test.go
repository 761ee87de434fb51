package throttle_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/throttle"
)

// starved returns a throttle that has seen a long queue, while 16 MB a second went to followers.
func starved() *throttle.Throttle {
	link := throttle.New()
	for range 10 {
		link.Steer(time.Second, 1_600_000)
	}
	return link
}

func timeFor(t *testing.T, link *throttle.Throttle, owner string, bytes int) float64 {
	t.Helper()
	began := time.Now()
	require.NoError(t, link.Wait(t.Context(), owner, func(int) int { return bytes }))
	return time.Since(began).Seconds()
}

func TestReadsKeepASmallShareInSmallPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := starved()
		assert.InDelta(t, 10, timeFor(t, link, "north", 10e6), 1)
		assert.InDelta(t, 50e3, link.Page(), 5e3)
	})
}

func TestASmallReadPassesAnExportAndEndsWithItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := starved()
		ctx, leave := context.WithCancel(t.Context())
		defer leave()
		for range 50 {
			go func() { assert.ErrorIs(t, link.Wait(ctx, "north", func(int) int { return 2e6 }), context.Canceled) }()
		}
		synctest.Wait()
		assert.Less(t, timeFor(t, link, "east", 1000), 0.02)
	})
}

func TestTheRateRisesOnAFreeLinkOnlyWhileItIsUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := starved()
		for range 100 {
			link.Steer(0, 0)
		}
		assert.InDelta(t, 600e3, link.Page(), 250e3)
		for range 3 {
			timeFor(t, link, "north", link.Page())
			link.Steer(0, 0)
		}
		assert.Greater(t, link.Page(), 2<<20)
	})
}

func TestWaitsForACoreAreNoQueueOnTheLink(t *testing.T) {
	pageAfter := func(longest time.Duration) int {
		link := throttle.New()
		for step := range 100 {
			link.Overslept(10 * time.Millisecond)
			link.Steer(longest*time.Duration(step%5)/4, 0)
		}
		return link.Page()
	}
	assert.Equal(t, throttle.New().Page(), pageAfter(50*time.Millisecond))
	assert.Equal(t, 16<<10, pageAfter(200*time.Millisecond))
}
