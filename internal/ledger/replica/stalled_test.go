package replica

import (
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
		e := &engine{Replica: &Replica{cfg: Config{Log: slog.New(slog.DiscardHandler)}}, ctx: t.Context()}
		e.metrics = &metrics{chores: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "chores"}, []string{"chore"})}
		purge := chore{engine: e, name: purgeChore}
		purge.done(store.ErrBehind)
		time.Sleep(time.Minute)
		purge.done(store.ErrBehind)
		require.Empty(t, e.archiveFailures())

		time.Sleep(stalledAfter)
		purge.done(store.ErrWatching)
		require.Equal(t, []string{"cannot purge: " + store.ErrWatching.Error()}, e.archiveFailures())

		archiver := chore{engine: e, name: archiveChore}
		archiver.done(store.ErrBehind)
		purge.done(errFull)
		time.Sleep(2 * stalledAfter)
		archiver.done(store.ErrBehind)
		purge.done(store.ErrBehind)
		require.Empty(t, e.archiveFailures(), "neither a backlog nor an outage that has ended is a wait")

		purge.done(nil)
		purge.done(store.ErrBehind)
		require.Empty(t, e.archiveFailures())
	})
}
