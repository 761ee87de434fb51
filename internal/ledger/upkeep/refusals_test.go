package upkeep

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/ledger/store"
)

func TestAClaimEndsEarlierRefusalsAndNoOtherFailure(t *testing.T) {
	empty, err := store.Open(store.Options{FS: vfs.NewMem(), Dir: "/", Log: slog.New(slog.DiscardHandler), Failed: func(err error) { t.Error(err) }})
	require.NoError(t, err)
	defer empty.Close()
	following := Ledger{Status: func() consensus.Status { return consensus.Status{} }}
	s := New(t.Context(), Config{Archive: new(packtest.Archive)}, empty, nil, following, Peers{}, Log{})
	s.chores.failures.Store(purgeChore, "cannot purge: "+store.TakeOver)
	s.chores.failures.Store(indexChore, "cannot index: 503")
	s.chores.forgetRefusals()
	assert.Equal(t, "cannot index: 503", s.archiveProblem())
}
