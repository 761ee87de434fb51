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

// datesDecide plays a restore that must leave those servers. It does if the key names its history, or if clocks were right.
func datesDecide(t *testing.T, want []string, restore func(r *rig, ahead time.Duration) (left []string)) {
	t.Helper()
	play := func(keyFrom version.Cluster, ahead time.Duration) []string {
		return restore(newRigOn(t, catalogtest.NewAt(keyFrom)), ahead)
	}
	require.ElementsMatch(t, want, play(version.V4, 24*time.Hour))
	require.ElementsMatch(t, want, play(version.V3, 0))
	left := play(version.V3, 24*time.Hour)
	knowntest.Fails(t, "late-removal-after-clocks-ahead", func(t require.TestingT) { require.ElementsMatch(t, want, left) })
}

func TestKnownAnErasedServerStaysIfItsOldKeyIsDatedAhead(t *testing.T) {
	datesDecide(t, nil, func(r *rig, ahead time.Duration) []string {
		r.step(ahead)
		r.enrol("erased")
		r.step(-ahead)
		r.store.Finish()
		r.serve(time.Minute)
		r.loseErasures(r.NowMs(), "erased")()
		return r.eraseAgain()
	})
}

func TestKnownAnErasureThatIsDatedAheadTakesAServerThatWasEnrolledAgain(t *testing.T) {
	datesDecide(t, []string{"returned"}, func(r *rig, ahead time.Duration) []string {
		r.enrol("returned")
		r.step(ahead)
		r.serve(time.Minute)
		deliver := r.loseErasures(r.NowMs(), "returned")
		r.step(-ahead)
		r.remove("returned")
		r.enrol("returned")
		deliver()
		return r.eraseAgain()
	})
}
