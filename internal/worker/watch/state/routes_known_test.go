//go:build known

package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
)

func TestKnownAnOutagesDetourIsHeldAgainstAServer(t *testing.T) {
	w := &watched{Server: New(denver, 1), now: 1000}
	w.outage(0)
	w.Wait(w.Terms.slots().Start(w.now) + 500)
	require.True(t, w.excuses().down.disturbs(w.AtMs, minuteMs))
	w.Take(&Verdict{Outcome: api.Inconclusive, Asked: Asked{Enrolment: w.Terms.Enrolment, Region: w.Terms.Region}, Findings: Findings{Mismatch: true}}, w.excuses())
	knowntest.Fails(t, "udp-outage-flags-proxied-servers", func(t require.TestingT) { require.NotEqual(t, api.CauseAddressMismatch, w.standing().Cause) })
}

func TestKnownAServerThatWasNeverConfirmedIsNotScored(t *testing.T) {
	confirmed := newWatched()
	never := &watched{Server: New(confirmed.Terms, 1), now: 1000}
	confirmed.play(30, api.Inconclusive, 1, 1, 1)
	never.play(30, api.Inconclusive, 1, 1, 1)
	require.Equal(t, 30, confirmed.counts.Slow)
	knowntest.Fails(t, "moved-data-never-scored", func(t require.TestingT) { require.NotZero(t, never.counts.Slow) })
}
