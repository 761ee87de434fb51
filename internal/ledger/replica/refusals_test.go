package replica

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/ledger/store"
)

func TestAClaimEndsEarlierRefusalsAndNoOtherFailure(t *testing.T) {
	empty, err := store.Open(store.Options{FS: vfs.NewMem(), Dir: "/", Log: slog.New(slog.DiscardHandler), Failed: func(err error) { t.Error(err) }})
	require.NoError(t, err)
	defer empty.Close()
	e := &engine{Replica: &Replica{cfg: Config{Archive: new(packtest.Archive)}}, store: empty}
	e.packing.failures.Store(purgeChore, "cannot purge: "+store.TakeOver)
	e.packing.failures.Store(indexChore, "cannot index: 503")
	e.forgetRefusals()
	assert.Equal(t, "cannot index: 503", e.archiveProblem())
}
