//go:build known

package serving

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
)

func TestKnownAReturningCoordinatorMakesItsAbsenceAnOutage(t *testing.T) {
	r := newRig(t, 5)
	r.one.refusal = context.DeadlineExceeded
	_, err := r.one.ask(r.web)
	require.Error(t, err)
	r.one.refusal, r.one.unready = nil, errUnforeseen
	r.pass(30 * time.Second)
	_, err = r.two.ask(r.web)
	require.NoError(t, err)
	servedMs := r.nowMs()
	r.pass(30 * time.Second)
	require.False(t, covers(r.all(), servedMs))
	r.one.unready = nil
	r.pass(5 * time.Second)
	knowntest.Fails(t, "returning-coordinator-clears-flags", func(t require.TestingT) { require.False(t, covers(r.all(), servedMs)) })
}

func TestKnownASlotThatACutOffCoordinatorSwallowedIsNotExcused(t *testing.T) {
	r := newRig(t, 5)
	lost := r.untilMoment()
	askedMs := r.nowMs()
	r.one.during = func(ctx context.Context) error { // It waits for the ledger for as long as it may.
		deadline, _ := ctx.Deadline()
		r.one.unready = errUnforeseen
		r.pass(time.Until(deadline).Round(time.Second))
		return context.DeadlineExceeded
	}
	_, err := r.one.ask(r.db)
	require.Error(t, err)
	canAskAnother := r.nowMs() < lost.endMs
	r.one = r.newNode()
	r.pass(time.Minute)
	knowntest.Fails(t, "cut-off-coordinator-blames-servers", func(t require.TestingT) { require.True(t, canAskAnother || covers(r.all(), askedMs)) })
}
