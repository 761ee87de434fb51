package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
)

func TestALateExpiryReachesALostHistorysPacks(t *testing.T) {
	l := newForcedLedger(t, nil)
	l.startAt(aheadMs)
	l.save(entry.KindSave, "ann ahead")
	expiry := l.removalOfAll()["expiry"]
	l.purge(erasureOf("nobody", expiry.UpTo))
	l.timeMs = recoveredMs
	l.force()
	l.startAt(recoveredMs)
	l.takeLate(expiry)
	l.wait()
	require.NoError(t, shrink(t.Context(), l.Store))
	require.Empty(t, l.left())
}
