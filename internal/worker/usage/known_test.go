//go:build known

package usage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/ledger/steady"
)

func TestKnownUsageIsCompleteWhileAllClocksAreAhead(t *testing.T) {
	var complete bool
	withDaily(t, func(d *daily) {
		d.store.RecordStep(d.t, steady.Between(1, noonMs(2), false, noonMs(3))) // Every replica starts a day ahead.
		complete = d.all().Complete
	})
	knowntest.Fails(t, "usage-lacks-expired-verdicts", func(t require.TestingT) { require.False(t, complete) })
}
