package run

import (
	"context"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/lab/check/history"
	"regioncheck/lab/run/bulletin"
)

func TestSheetsArriveInOrderAndASilentHostFailsTheRun(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		plan := &Plan{Hosts: []Host{{"here", true}, {"silent", true}}}
		l := &leader{host: newHost(plan, 0, nil, bulletin.New(), Options{})}
		l.dir = dir
		require.NoError(t, l.openSpool())
		defer l.closeSpool()

		load, end := context.WithCancel(t.Context())
		go func() {
			defer end()
			for i := range 4 {
				time.Sleep(700 * time.Millisecond)
				l.spool.add(&history.Check{StartMs: float64(i)})
			}
		}()
		written, err := l.spool.write(load, time.Now())
		require.NoError(t, err)
		assert.Equal(t, 4, written)

		want := [][]history.Check{{{StartMs: 0}}, {{StartMs: 1}}, {{StartMs: 2}, {StartMs: 3}}}
		assert.Equal(t, want, slices.Collect(l.collect(t.Context())))
		require.Len(t, l.found.List(), 1)
		assert.Equal(t, history.HostLost, l.found.List()[0].Rule)
		assert.Equal(t, 1, l.found.List()[0].Count)
		left, err := os.ReadDir(dir)
		require.NoError(t, err)
		assert.Empty(t, left)
	})
}
