//go:build known

package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog/catalogtest"
)

func TestKnownADayThatAnEarlierReleaseSignedWhileClocksWereAheadIsCountedAgain(t *testing.T) {
	signed, later := dayAcrossALeap(t, (*rig).storeAsLegacy)
	knowntest.Fails(t, "rewinding-changes-signed-days", func(t require.TestingT) { require.Equal(t, signed.Times, later.Times) })
}

func TestKnownNoTimeIsCountedUntilTheDateHasCaughtUp(t *testing.T) {
	r := newRigOn(t, catalogtest.NewAt(version.V1))
	fromMs := r.NowMs()
	r.enrol("a")
	r.rounds(30, map[string]attempt{"a": honest}, 0)
	signed := r.stated("", fromMs)
	r.setClocksBeforeVersion2(-20 * time.Minute)
	r.store.Finish()
	r.state("a")
	r.serve(5 * interval)
	require.Equal(t, "silent stopped", r.state("a"))
	later := r.stated("", fromMs)
	knowntest.Fails(t, "clock-step-before-finish-blinds-fleet", func(t require.TestingT) { require.NotEqual(t, signed.Times, later.Times) })
}
