package store

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
)

// Pebble's iterators forget an error at their next seek.
func TestAFailedReadOfTheIndexIsNeverTakenForAnAnswer(t *testing.T) {
	var readsLeft atomic.Int64
	f := newFixtureOn(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && readsLeft.Add(-1) == 0 {
			return errorfs.ErrInjected
		}
		return nil
	})))
	// Each half has a span of subjects.
	for _, timeMs := range []int64{1000, 2000} {
		var proposals []entry.Proposal
		for n := range uint64(spanVerdicts) {
			proposals = append(proposals, proposal(timeMs, n, fmt.Sprint("subject", n)))
		}
		f.commit(saves(timeMs, proposals...))
		f.commit(entry.Command{Kind: entry.KindRestore})
	}
	var failures int
	for nth := range int64(8) {
		readsLeft.Store(0)
		f.reopen()
		// Pebble reads its tables' statistics in the background, and that reader must not take the error.
		require.Eventually(t, func() bool { return f.index.Metrics().Table.InitialStatsCollectionComplete }, time.Minute, time.Millisecond)
		readsLeft.Store(nth + 1)
		if page, err := f.Read(entry.Query{Tenant: "north", Subject: "subject7"}); err == nil {
			require.Len(t, page.Saved, 2)
		} else {
			failures++
		}
	}
	readsLeft.Store(0)
	require.Positive(t, failures)
}

func TestAnIndexWithAFileMissingOrCutShortIsMadeAgain(t *testing.T) {
	disk := vfs.NewCrashableMem()
	f := newFixtureOn(t, disk)
	for n := range uint64(2) {
		f.commit(saves(1000, proposal(1000, n, "ann")))
		f.reopen()
	}
	whole := disk.CrashClone(vfs.CrashCloneCfg{})
	names, err := whole.List("/index")
	require.NoError(t, err)
	require.Contains(t, strings.Join(names, " "), ".sst")
	for _, name := range names {
		for harm, spoil := range map[string]func(fs vfs.FS, path string) error{
			"missing": vfs.FS.Remove,
			"empty":   func(fs vfs.FS, path string) error { return disklog.WriteFile(fs, path, nil) },
		} {
			t.Run(name+" "+harm, func(t *testing.T) {
				copied := whole.CrashClone(vfs.CrashCloneCfg{})
				require.NoError(t, spoil(copied, "/index/"+name))
				page, err := newFixtureOn(t, copied).Read(entry.Query{Tenant: "north", Subject: "ann"})
				require.NoError(t, err)
				require.Len(t, page.Saved, 2)
			})
		}
	}
}
