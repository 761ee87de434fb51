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
