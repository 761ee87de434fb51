//go:build known

package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog/catalogtest"
)

func TestKnownClocksThatWereAheadBeforeTheUpgradeBlindNoFleet(t *testing.T) {
	r := newRigOn(t, catalogtest.NewAt(version.V1))
	running := map[string]attempt{"a": honest}
	r.enrol("a")
	for _, step := range []time.Duration{3 * time.Hour, -3 * time.Hour} {
		r.rounds(1, running, 0)
		require.Equal(t, "confirmed", r.state("a"))
		r.fail(step)
		r.epoch++
		r.serve(10 * time.Second)
	}
	r.store.Finish()
	r.rounds(4, running, 0)
	state := r.state("a")
	knowntest.Fails(t, "clock-step-before-finish-blinds-fleet", func(t require.TestingT) { require.Equal(t, "confirmed", state) })
}

// The limit is scaled down with the fleet: it is half as much again as release 0.5.1 stores.
func TestKnownAProgressThatFittedStillFitsBeforeTheUpgradeIsFinished(t *testing.T) {
	r := newRigOn(t, catalogtest.NewAt(version.V1))
	for n := range 50 {
		name := fmt.Sprint("server-", n)
		r.enrol(name)
		r.check(name, honest)
	}
	kept := r.kept()
	limit := len(kept.Legacy.Zstd) * 3 / 2
	require.Positive(t, limit)
	knowntest.Fails(t, "large-progress-before-finish", func(t require.TestingT) { require.Less(t, len(kept.Legacy.Zstd)+len(kept.Fold.Zstd), limit) })
}
