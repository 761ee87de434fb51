package catalogtest

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger"
)

// Lose undoes what changes does, as a recovery with no lists would. The function that it returns delivers the list of
// those changes. As in the ledger, that leaves every entry which has been written since.
func (s *Store) Lose(tb testing.TB, changes func()) (deliver func()) {
	tb.Helper()
	s.mu.Lock()
	backup, saved := maps.Clone(s.entries), len(s.Saved)
	s.mu.Unlock()
	changes()

	s.mu.Lock()
	defer s.mu.Unlock()
	listed := map[string][]byte{}
	for _, txn := range s.Saved[saved:] {
		list, err := txn.List()
		require.NoError(tb, err)
		for _, l := range list.Lasting {
			for _, w := range l.Writes {
				listed[w.Key] = w.Value
			}
		}
	}
	s.entries, s.rev = maps.Clone(backup), s.rev+1
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.rev++
		for key, value := range listed {
			switch {
			case s.entries[key].Rev != backup[key].Rev:
			case value == nil:
				delete(s.entries, key)
			default:
				s.entries[key] = ledger.Entry{Key: key, Value: value, Rev: s.rev}
			}
		}
	}
}
