//go:build known

package ledger_test

import (
	"context"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
)

// archiveAVerdict puts one of the subject forgotten in a pack in the archive.
func (s shipper) archiveAVerdict() {
	s.save(forgotten)
	remove(s.t, s.Client(), "nobody") // It makes the replica pack its log.
	awaitPurge(s.t, s.Cluster)
	time.Sleep(mostLost)
	require.NotEmpty(s.t, s.archive.Names())
}

func (s shipper) holdingForgotten() []string {
	return packtest.Stored{}.AddArchive(s.t, s.archive).Holding([]byte(forgotten))
}

func TestKnownABucketAndABackupFolderNeedAKeyToBeRead(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		s.archiveAVerdict()
		s.save("in the log")
		inBucket := s.holdingForgotten()
		inFolder := packtest.Stored{}.AddFolder(t, backUp(t, s.Cluster), "/backup").Holding([]byte("in the log"))
		knowntest.Fails(t, "read-without-a-key", func(t require.TestingT) { require.Empty(t, inBucket) })
		knowntest.Fails(t, "read-without-a-key", func(t require.TestingT) { require.Empty(t, inFolder) })
	})
}

// hidingVersions is a store that keeps earlier versions, and lists none.
type hidingVersions struct{ *packtest.Archive }

func (hidingVersions) Earlier(context.Context, string) ([]pack.Version, error) { return nil, nil }

func (a hidingVersions) ListVersions(ctx context.Context, prefix string) ([]string, error) {
	return a.List(ctx, prefix)
}

func TestKnownAnErasureIsNotPurgedWhileAStoreHidesAVersionWithItsData(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		archive := &packtest.Archive{Versioned: true}
		cluster := startPacking(t, 1, hidingVersions{archive})
		s := shipper{cluster, t, archive}
		s.archiveAVerdict()
		remove(t, s.Client(), forgotten)
		awaitPurge(t, cluster)
		kept := s.holdingForgotten()
		knowntest.Fails(t, "store-hides-versions", func(t require.TestingT) { require.Empty(t, kept) })
	})
}

func TestKnownAnErasureIsNotPurgedWhileAnOldPackIsBack(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		s.Nodes[0].ScrubEvery = time.Minute
		s.restartWith(s.archive)
		time.Sleep(time.Minute)
		s.takeArchive(s.member())
		s.archiveAVerdict()
		old := s.archivedVerdicts()
		remove(t, s.Client(), forgotten)
		awaitPurge(t, s.Cluster)
		require.Empty(t, s.holdingForgotten())

		for name, content := range old {
			s.archive.Objects.Store(name, content)
		}
		back, pending := s.holdingForgotten(), s.member().Purging
		knowntest.Fails(t, "lost-packs-come-back-unpurged", func(t require.TestingT) { require.True(t, len(back) == 0 || pending > 0) })
	})
}

func TestKnownAPurgeEndsThoughTheStoreRefusesToDelete(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		s.archiveAVerdict()
		s.archive.Locked.Store(true)
		remove(t, s.Client(), forgotten)
		time.Sleep(time.Minute)
		require.NotEmpty(t, s.member().ArchiveProblem)
		kept := s.holdingForgotten()
		knowntest.Fails(t, "purge-has-no-deadline", func(t require.TestingT) { require.Empty(t, kept) })
	})
}

func TestKnownTheListDropsChangesThatLaterOnesReplace(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		listedAfter := func(changes int) int {
			for i := range changes {
				require.NoError(t, catalog.New(s.Client()).Update(patient(t), func(tx *catalog.Tx) error {
					catalog.APIKeys.Put(tx, catalog.HashSecret("one key"), catalog.AdminKey(strconv.Itoa(i)))
					return nil
				}))
			}
			time.Sleep(mostLost)
			_, list, err := s.NewClient(identity.Ledger).ListOf(patient(t), s.Nodes[0].Name)
			require.NoError(t, err)
			return list.Len()
		}
		before := listedAfter(10)
		after := listedAfter(10)
		knowntest.Fails(t, "lists-grow-for-ever", func(t require.TestingT) { require.Equal(t, before, after) })
	})
}

func TestKnownAWriterOfTheBucketCannotStopTheLedger(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		kept := s.save("ann")
		time.Sleep(mostLost)
		s.Nodes[0].Stop()
		series := strings.Split(s.names()[0], "-")[:6]
		name := strings.Join(series, "-") + "-1000-1001-9999-0-log"
		forged, err := identitytest.New(t).Issue(identity.Ledger, "stranger").Sign("regioncheck "+name, []byte("anything"))
		require.NoError(t, err)
		s.archive.Objects.Store(name, forged)
		s.Nodes[0].Start()
		_, _, err = s.NewClient(identity.Coordinator).Find(within(t, mostLost), kept.ID)
		knowntest.Fails(t, "bucket-writer-stops-the-ledger", func(t require.TestingT) { require.NotErrorIs(t, err, rpc.ErrRolledBack) })
	})
}
