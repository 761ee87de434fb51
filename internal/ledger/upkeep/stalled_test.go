package upkeep

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger/store"
)

func TestAPurgeThatWaitsForLongIsAProblem(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		failed := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "chores"}, []string{"chore"})
		all := &chores{ctx: t.Context(), log: slog.New(slog.DiscardHandler), failed: failed}
		purge := all.begin(purgeChore)
		purge.done(store.ErrBehind)
		time.Sleep(time.Minute)
		purge.done(store.ErrBehind)
		require.Empty(t, all.ofArchive())

		time.Sleep(stalledAfter)
		purge.done(store.ErrWatching)
		require.Equal(t, []string{"cannot purge: " + store.ErrWatching.Error()}, all.ofArchive())

		archiver := all.begin(archiveChore)
		archiver.done(store.ErrBehind)
		purge.done(errors.New("the disk is full"))
		time.Sleep(2 * stalledAfter)
		archiver.done(store.ErrBehind)
		purge.done(store.ErrBehind)
		require.Empty(t, all.ofArchive(), "neither a backlog nor an outage that has ended is a wait")

		purge.done(nil)
		purge.done(store.ErrBehind)
		require.Empty(t, all.ofArchive())
	})
}
