//go:build known

package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
)

func TestKnownAServerThatWasEnrolledWhileClocksWereAheadIsNotErasedAgain(t *testing.T) {
	r := newRig(t)
	r.step(24 * time.Hour)
	r.enrol("erased")
	r.step(-24 * time.Hour)
	r.serve(time.Minute)
	r.loseErasures(r.NowMs(), "erased")()
	left := r.eraseAgain()
	knowntest.Fails(t, "late-removal-after-clocks-ahead", func(t require.TestingT) { require.Empty(t, left) })
}

func TestKnownAServerThatIsEnrolledAgainOnceClocksArePutRightIsRemoved(t *testing.T) {
	leftIfAhead := func(ahead time.Duration) []string {
		r := newRig(t)
		r.enrol("returned")
		r.step(ahead)
		r.serve(time.Minute)
		deliver := r.loseErasures(r.NowMs(), "returned")
		r.step(-ahead)
		r.remove("returned")
		r.enrol("returned")
		deliver()
		return r.eraseAgain()
	}
	require.Equal(t, []string{"returned"}, leftIfAhead(0))
	left := leftIfAhead(24 * time.Hour)
	knowntest.Fails(t, "late-removal-after-clocks-ahead", func(t require.TestingT) { require.Equal(t, []string{"returned"}, left) })
}
