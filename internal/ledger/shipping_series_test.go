package ledger_test

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/pki/identity"
)

// A filtered archive lets a test refuse or spoil what is put there.
type filtered struct {
	*packtest.Archive
	keep func(name string, size int64) (int64, error)
}

func (a filtered) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	size, err := a.keep(name, size)
	if err != nil {
		return err
	}
	return a.Archive.Put(ctx, name, content, size)
}

// restoreFrom replaces a ledger of one replica, and returns its status.
func (s shipper) restoreFrom(tape vfs.FS) ledger.Member {
	s.t.Helper()
	s.Nodes[0].Wipe()
	_, err := restore(s.t, tape, s.Nodes[0])
	require.NoError(s.t, err)
	s.Nodes[0].Start()
	s.AwaitReady()
	return awaitArchiveProblem(s.t, s.Cluster, "take-archive")
}

func (s shipper) member() ledger.Member {
	s.t.Helper()
	status, err := s.Client().Status(patient(s.t))
	require.NoError(s.t, err)
	return status.Members[0]
}

func (s shipper) takeArchive(leader ledger.Member) {
	s.t.Helper()
	require.NoError(s.t, backup.TakeArchive(patient(s.t), s.NewClient(identity.Ledger), leader, s.archive))
}

func (s shipper) namesSince(before []string) []string {
	return slices.DeleteFunc(s.names(), func(name string) bool { return slices.Contains(before, name) })
}

func TestASeriesCountsOnlyOnceItIsWhole(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		last := s.save("ann")
		time.Sleep(mostLost)
		s.Nodes[0].Stop()
		s.Nodes[0].Archive = filtered{s.archive, func(name string, size int64) (int64, error) {
			if strings.HasSuffix(name, "-log") {
				return 0, errors.New("the link is too slow")
			}
			return size, nil
		}}
		s.Nodes[0].Start()
		s.AwaitReady()
		for range 2 { // Each turn begins a series.
			s.takeArchive(s.member())
			time.Sleep(mostLost)
			require.Equal(t, last.Seq, s.backedUp())
		}

		tape, _ := s.fetch()
		restored := s.restoreFrom(tape)
		s.takeArchive(restored)
		time.Sleep(mostLost)
		require.Equal(t, last.Seq, s.backedUp())
	})
}

func TestAFetchPassesOverABaseThatWasPutBeforeItsLog(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		last := s.save("ann")
		time.Sleep(mostLost)
		tape, _ := s.fetch()
		restored := s.restoreFrom(tape)
		before := s.names()
		s.takeArchive(restored)
		time.Sleep(mostLost)
		s.Nodes[0].Kill()
		for _, name := range s.namesSince(before) { // as 0.6.0 could leave it
			if strings.HasSuffix(name, "-log") {
				s.archive.Objects.Delete(name)
			}
		}
		require.Equal(t, last.Seq, s.backedUp())
		_, fetched := s.fetch()
		require.Equal(t, restored.History, fetched.Unfinished)
	})
}

func TestTheBackupOfARestoredLedgerWinsThoughItIsShorter(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		s.save("ann")
		time.Sleep(mostLost)
		old, _ := s.fetch()
		for range 60 {
			s.save("given up")
		}
		time.Sleep(mostLost)
		restored := s.restoreFrom(old)
		claims, _ := s.archive.List(t.Context(), "claim-")
		for _, name := range claims { // None is made before the first pack.
			s.archive.Objects.Delete(name)
		}
		s.takeArchive(restored)
		later := s.save("bob")
		time.Sleep(mostLost)
		require.Equal(t, later.Seq, s.backedUp())
	})
}

func TestNoSeriesIsDeletedUntilTheNextHasBeenReadBack(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		s.save("ann")
		time.Sleep(mostLost)
		s.Nodes[0].Stop()
		before := s.names()
		var mended atomic.Bool
		s.Nodes[0].Archive = filtered{s.archive, func(name string, size int64) (int64, error) {
			if strings.HasPrefix(name, "backup-1-1-") {
				return 0, errors.New("the first series stays as it is")
			} else if strings.HasSuffix(name, "-log") && !mended.Load() {
				return size / 2, nil
			}
			return size, nil
		}}
		s.Nodes[0].Start()
		s.AwaitReady()
		for range 2 {
			s.takeArchive(s.member())
		}
		time.Sleep(2 * mostLost)
		require.Subset(t, s.names(), before)

		mended.Store(true)
		time.Sleep(2 * time.Minute)
		require.ElementsMatch(t, s.names(), s.namesSince(before))
		require.EqualValues(t, 1, s.backedUp())
	})
}

func TestANameThatClaimsLaterEntriesDoesNotStopTheBackup(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		time.Sleep(mostLost)
		series := strings.Join(strings.Split(s.names()[0], "-")[:5], "-")
		s.archive.Objects.Store(series+"-1-0-999999-5-0-log", []byte("a slip"))
		for range 15 {
			last := s.save("ann")
			time.Sleep(mostLost)
			require.Equal(t, last.Seq, s.backedUp())
		}
	})
}

func TestWhatOnlyTheArchivesBackupHasIsFoundBeforeItIsGivenUp(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		s.save("ann")
		time.Sleep(mostLost)
		short, _ := s.fetch()
		s.save("bob")
		time.Sleep(mostLost)
		whole, _ := s.fetch()
		time.Sleep(mostLost) // The entries of an idle ledger are no loss.
		for tape, lacks := range map[vfs.FS]bool{short: true, whole: false} {
			shortfall, err := backup.ShortfallOf(t.Context(), tape, "/backup", s.archive, nil)
			require.NoError(t, err)
			require.Equal(t, backup.Shortfall{ArchiveHasMore: lacks}, shortfall)
			restored := s.restoreFrom(tape)
			more, err := backup.ArchiveHasMore(patient(t), s.NewClient(identity.Ledger), restored, s.archive)
			require.NoError(t, err)
			require.Equal(t, lacks, more)
		}
	})
}

func TestAFolderShowsThatItsFetchEndedAtAGapOrThatAPackIsMissing(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		outgrow(t, s.Cluster)
		for _, subject := range []string{"ann", forgotten, "cy"} {
			time.Sleep(mostLost / 2)
			s.save(subject)
		}
		time.Sleep(mostLost / 2)
		s.Nodes[0].Kill()
		s.archive.Objects.Delete(s.decrypted().Holding([]byte(forgotten))[0])
		tape, fetched := s.fetch()
		require.Len(t, fetched.Faults, 1)
		checked, err := backup.Check(t.Context(), tape, "/backup", s.archive, quietly)
		require.NoError(t, err)
		require.Equal(t, fetched.Faults, checked.Faults)

		lost := s.archive.Names()[0]
		s.archive.Objects.Delete(lost)
		shortfall, err := backup.ShortfallOf(t.Context(), tape, "/backup", s.archive, nil)
		require.NoError(t, err)
		require.Equal(t, backup.Shortfall{Faults: fetched.Faults, ArchiveHasMore: true, MissingPacks: []string{lost}}, shortfall)
	})
}

// A narrow archive is behind a link of 400 kB/s, which its puts share.
type narrow struct {
	*packtest.Archive
	puts atomic.Int64
}

func (a *narrow) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	const tick, bytesPerTick = 100 * time.Millisecond, 40_000
	a.puts.Add(1)
	defer a.puts.Add(-1)
	for sent := int64(0); sent < size; sent += bytesPerTick / a.puts.Load() {
		if err := sleep.For(ctx, tick); err != nil {
			return err
		}
	}
	return a.Archive.Put(ctx, name, content, size)
}

func TestABacklogIsShippedOverASlowLink(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		s.Nodes[0].Window = 1 << 30
		s.Nodes[0].ScrubEvery = time.Second
		s.restartWith(&narrow{Archive: s.archive})
		s.archive.Fault.Store(new(func(context.Context) error { return errors.New("the bucket is down") }))
		var last ledger.Saved
		for range 26 << 20 / (32 << 10) {
			large := proposal(s.Client(), "north", "ann")
			large.Body = make([]byte, 32<<10)
			last = save(t, s.Client(), large)
		}
		s.archive.Fault.Store(nil)
		time.Sleep(100 * time.Second)
		require.Equal(t, last.Seq, s.backedUp())
	})
}
