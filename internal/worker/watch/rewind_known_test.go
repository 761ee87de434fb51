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
	r.stated("", fromMs)
	r.setClocksBeforeVersion2(-20 * time.Minute)
	r.store.Finish()
	r.state("a")
	r.serve(5 * interval)
	require.Equal(t, "silent stopped", r.state("a"))
	later := r.stated("", fromMs)
	knowntest.Fails(t, "clock-step-before-finish-blinds-fleet", func(t require.TestingT) { require.NotEmpty(t, later.Incidents) })
}

func TestKnownNoStoppedServerIsFlaggedUntilTheUpgradeIsFinished(t *testing.T) {
	r := newRigOn(t, catalogtest.NewAt(version.V1))
	r.enrol("a")
	r.rounds(1, map[string]attempt{"a": honest}, 0)
	r.setClocksBeforeVersion2(72 * time.Hour)
	r.state("a")
	r.setClocksBeforeVersion2(-72 * time.Hour)
	r.serve(5 * interval)
	standing := r.state("a")
	knowntest.Fails(t, "clock-step-before-finish-blinds-fleet", func(t require.TestingT) { require.Equal(t, "silent stopped", standing) })
}

func TestKnownStatusMissesALeapThatNoStoredProgressHas(t *testing.T) {
	r := newRigOn(t, catalogtest.NewAt(version.V1))
	r.enrol("a")
	r.rounds(1, map[string]attempt{"a": honest}, 0)
	r.setClocksBeforeVersion2(10 * time.Hour)
	r.check("a", honest)
	r.setClocksBeforeVersion2(-10 * time.Hour)
	r.serve(5 * interval)
	require.NotEqual(t, "silent stopped", r.state("a"))
	ahead := TenantsAhead(r.Catalog.Snapshot(), r.Catalog.SteadyMs())
	knowntest.Fails(t, "clock-step-before-finish-blinds-fleet", func(t require.TestingT) { require.NotZero(t, ahead) })
}
