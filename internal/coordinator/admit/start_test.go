package admit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/meter"
)

func TestACoordinatorThatHasJustStartedKeepsFewSavesOpen(t *testing.T) {
	var now time.Duration
	var ledger meter.Reading
	c := New(Config{
		Now:    func() time.Duration { return now },
		Cores:  func() meter.Reading { return meter.Reading{} },
		Ledger: func() meter.Reading { return ledger },
	})
	refusalWith := func(open, servedEachStep int) Cause {
		ledger = meter.Reading{Span: ledgerKind.step, Arrived: servedEachStep, Served: servedEachStep, Open: open, Wait: 200 * ms}
		for range 10 {
			now += ledgerKind.step
			c.Load(LedgerBusy)
		}
		return c.Full("north", 1).Cause
	}
	require.Empty(t, refusalWith(firstWindow, 1))
	require.Equal(t, Stalled, refusalWith(2*firstWindow, 1))
	require.Empty(t, refusalWith(2*firstWindow, firstWindow/2), "the route is long, and the ledger keeps up")
	require.Equal(t, Stalled, refusalWith(100*firstWindow, firstWindow/2))
	now += startsFor
	require.Empty(t, refusalWith(100*firstWindow, firstWindow/2), "from now on only the wait counts")
}
