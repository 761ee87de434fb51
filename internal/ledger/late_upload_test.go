package ledger_test

import (
	"cmp"
	"context"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/pki/identity"
)

// landsWithin is no multiple of the minute between the backup's ordinary sweeps, which would hide a missing last listing.
const landsWithin = 30 * time.Second

// prompt is an archive that carries out a request within that time or never.
type prompt struct{ pack.Archive }

func (prompt) LandsWithin() time.Duration { return landsWithin }

func startShippingPromptly(t *testing.T, replicas int) shipper {
	t.Helper()
	s := startShipping(t, replicas)
	for _, n := range s.Nodes {
		n.Stop()
		n.Archive = prompt{s.archive}
		n.Start()
		s.AwaitReady()
	}
	return s
}

// saysPurged reports whether the leader knows of no upload that could undo its last removal.
func (s shipper) saysPurged() bool {
	status, err := s.Client().Status(patient(s.t))
	require.NoError(s.t, err)
	return slices.ContainsFunc(status.Members, func(m ledger.Member) bool { return m.Leads && m.Purged > 0 && m.UnlistedFrom > m.Purged })
}

func TestAnErasureIsPurgedOnlyOnceNoLateUploadCanUndoIt(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShippingPromptly(t, 1)
		s.takeArchive(s.member())
		time.Sleep(time.Minute)
		before := maps.Collect(s.archive.Objects.Range)
		s.save(forgotten)
		time.Sleep(mostLost)
		late := maps.Collect(s.archive.Objects.Range)
		maps.DeleteFunc(late, func(name, _ any) bool { return before[name] != nil || !strings.HasPrefix(name.(string), "backup-") })
		require.NotEmpty(t, late)
		remove(t, s.Client(), forgotten)
		awaitPurge(t, s.Cluster)

		time.Sleep(landsWithin - 5*time.Second)
		require.False(t, s.saysPurged())
		for name, content := range late {
			s.archive.Objects.Store(name, content)
		}
		for deadline := time.Now().Add(15 * time.Second); !s.saysPurged(); time.Sleep(100 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "the last listing did not come")
		}
		left, err := s.archive.ListVersions(t.Context(), "backup-")
		require.NoError(t, err)
		for name := range late {
			require.NotContains(t, left, name)
		}

		s.restartWith(s.archive)
		time.Sleep(time.Minute)
		require.True(t, s.saysPurged(), "the wait is not repeated")
	})
}

func TestAPurgeWaitsForLateUploadsOnlyOnceEveryReplicaHasPurged(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShippingPromptly(t, 3)
		s.save(forgotten)
		deposed, _ := s.Roles()
		deposed.Freeze()
		remove(t, s.Client(), forgotten)
		time.Sleep(2 * landsWithin)
		deposed.Thaw()
		awaitPurge(t, s.Cluster)
		time.Sleep(landsWithin - 5*time.Second)
		require.False(t, s.saysPurged(), "it may have sent an upload as it woke")
		time.Sleep(15 * time.Second)
		require.True(t, s.saysPurged())
	})
}

func TestAPurgeEndsThoughTheLeadMovesMoreOftenThanItsWaitLasts(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShippingPromptly(t, 3)
		s.save(forgotten)
		remove(t, s.Client(), forgotten)
		awaitPurge(t, s.Cluster)
		for began := time.Now(); !s.saysPurged(); {
			require.Less(t, time.Since(began), 3*landsWithin, "each leader begins the wait again")
			time.Sleep(landsWithin / 3)
			if time.Since(began) < landsWithin {
				require.False(t, s.saysPurged(), "the wait was cut short")
			}
			if !s.saysPurged() {
				_, followers := s.Roles()
				require.NoError(t, s.NewClient(identity.Ledger).Prefer(patient(t), followers[0].Name))
				time.Sleep(2 * time.Second)
			}
		}
	})
}

func TestARemovalWhoseLastListingIsOverdueCountsAsPending(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShippingPromptly(t, 3)
		s.save(forgotten)
		leader, followers := s.Roles()
		followers[0].Stop() // No wait begins without it.
		remove(t, s.Client(), forgotten)
		time.Sleep(landsWithin)
		require.Zero(t, gauge(t, leader, "regioncheck_ledger_pending_removals"))
		time.Sleep(2 * landsWithin)
		require.False(t, s.saysPurged())
		for _, n := range []*ledgertest.Node{leader, followers[1]} {
			require.Equal(t, 1, gauge(t, n, "regioncheck_ledger_pending_removals"))
		}

		followers[0].Start()
		time.Sleep(3 * landsWithin)
		require.True(t, s.saysPurged())
		require.Zero(t, gauge(t, leader, "regioncheck_ledger_pending_removals"))
	})
}

// hooked is an archive whose puts of slices end as a function says, which is called once their content has been read.
type hooked struct {
	pack.Archive
	beforeSlice func(name string, content []byte) error
}

const landsSoon = 8 * time.Second

func (hooked) LandsWithin() time.Duration { return landsSoon }

func (h hooked) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	if strings.HasSuffix(name, pack.SliceSuffix) {
		read, err := io.ReadAll(io.NewSectionReader(content, 0, size))
		if err = cmp.Or(err, h.beforeSlice(name, read)); err != nil {
			return err
		}
	}
	return h.Archive.Put(ctx, name, content, size)
}

// One replica repeats the put of a slice, as a client does that gets no answer, while the others delete the expired pack.
func TestATombstoneOutlastsTheUploadsOfTheLastReplicaToPurge(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := shipper{ledgertest.New(t, 3), t, &packtest.Archive{Versioned: true}}.start()
		var late sync.Map
		repeating, givesUp := make(chan struct{}), make(chan struct{})
		repeat := sync.OnceFunc(func() { close(repeating) })
		slow := s.Nodes[2]
		for _, n := range s.Nodes {
			n.Stop()
			n.Window = 64 << 20
			n.Archive = hooked{s.archive, func(name string, content []byte) error {
				if n != slow {
					<-repeating
					return nil
				}
				late.Store(name, content)
				repeat()
				<-givesUp
				return errorfs.ErrInjected
			}}
			n.Start()
			s.AwaitReady()
		}
		proposals := make([]ledger.Proposal, 2100)
		for i := range proposals {
			proposals[i] = proposal(s.Client(), "north", forgotten)
		}
		for _, result := range s.Client().SaveAll(patient(t), proposals) {
			require.NoError(t, result.Err)
		}
		remove(t, s.Client(), "nobody") // It makes the replicas pack their logs.
		<-repeating
		remove(t, s.Client(), "")
		require.Eventually(t, func() bool { return len(s.archivedVerdicts()) == 0 }, time.Minute, time.Second, "the others delete the pack")
		time.Sleep(3 * landsSoon)
		close(givesUp)
		awaitPurge(t, s.Cluster)
		slow.Stop() // It forgets the puts that had no answer.
		slow.Start()

		time.Sleep(landsSoon / 2)
		require.False(t, s.saysPurged())
		for name, content := range late.Range {
			s.archive.Objects.Store(name, content)
		}
		require.Eventually(t, s.saysPurged, 3*landsWithin, time.Second)
		for _, prefix := range []string{"slice-", "tombstone-"} {
			left, err := s.archive.ListVersions(t.Context(), prefix)
			require.NoError(t, err)
			require.Empty(t, left)
		}
	})
}

func TestTombstonesAreDeletedThoughSomeRemovalIsAlwaysUnpurged(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		s.restartWith(hooked{Archive: s.archive})
		s.takeArchive(s.member())
		s.save(forgotten)
		remove(t, s.Client(), "nobody")
		require.NoError(t, pack.TombstoneFor("shard-1-").Put(t.Context(), s.archive))
		for range 8 * landsSoon / time.Second {
			remove(t, s.Client(), "nobody")
			time.Sleep(time.Second)
		}
		left, err := pack.Tombstones(t.Context(), s.archive)
		require.NoError(t, err)
		require.Empty(t, left)
	})
}

func TestTheLastListingIsMadeAgainOnceALockHasEnded(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShippingPromptly(t, 1)
		s.takeArchive(s.member())
		s.save(forgotten)
		remove(t, s.Client(), "nobody") // It makes the replica pack its log.
		awaitPurge(t, s.Cluster)
		time.Sleep(2 * time.Minute)
		late := s.archivedVerdicts()
		remove(t, s.Client(), forgotten)
		awaitPurge(t, s.Cluster)

		time.Sleep(landsWithin - 5*time.Second)
		for name, purged := range s.archivedVerdicts() { // The late upload becomes an earlier version.
			require.NoError(t, pack.PutObject(t.Context(), s.archive, name.(string), late[name].([]byte)))
			require.NoError(t, pack.PutObject(t.Context(), s.archive, name.(string), purged.([]byte)))
		}
		s.archive.Locked.Store(true)
		time.Sleep(2 * time.Minute)
		require.False(t, s.saysPurged())
		require.Equal(t, []string{"north"}, s.member().PartlyListed.Except)

		s.archive.Locked.Store(false)
		time.Sleep(time.Minute)
		require.True(t, s.saysPurged())
		require.Empty(t, packtest.Stored{}.AddArchive(t, s.archive).Holding([]byte(forgotten)))
	})
}
