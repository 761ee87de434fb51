package catalogtest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/steady"
)

// RecordStep does what the ledger does at the start of an epoch. The caller moves the clock.
func (s *Store) RecordStep(tb testing.TB, step steady.Step) {
	tb.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rev++
	row, err := step.KV(s.rev)
	require.NoError(tb, err)
	s.entries[row.Key] = ledger.Entry{Key: row.Key, Value: row.Value, Rev: s.rev}
}
