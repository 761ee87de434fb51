//go:build known

package witness

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
)

// The other coordinator is cut off just after its answer, with most verifiers, and can then promise. Consensus has the test of what follows.
func TestKnownAStartOnAnotherCoordinatorsWordLeavesItsMarkWithNoWitness(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		fleet := &movingFleet{backAt: time.Now().Add(time.Minute)}
		id := identitytest.New(t).Issue(identity.Coordinator, "c1")
		book := New(Config{Identity: id, Marks: oneMark("the first mark"), Log: slog.New(slog.DiscardHandler)}, fleet)
		fleet.book = book
		book.RequireWitness()
		book.heardCoordinator.Store(true)
		require.True(t, book.Await(t.Context(), nil))

		book.TellHalf(t.Context(), nil)
		knowntest.Fails(t, "verifiers-change-sides", func(t require.TestingT) { require.False(t, time.Now().Before(fleet.backAt)) })
	})
}
