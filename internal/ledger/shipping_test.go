package ledger_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/ledger/replica"
	"regioncheck/internal/ledger/shipping"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
	"regioncheck/internal/pki/keyring"
)

// mostLost is the promise: a verdict that is this old is in the archive.
const mostLost = 10 * time.Second

var backupSecret = bytes.Repeat([]byte{7}, 32)

// A shipper is a ledger that keeps a backup in a bucket with versions.
type shipper struct {
	*ledgertest.Cluster
	t       *testing.T
	archive *packtest.Archive
}

func startShipping(t *testing.T, replicas int) shipper {
	t.Helper()
	return startShippingTo(t, replicas, &packtest.Archive{Versioned: true})
}

func startShippingTo(t *testing.T, replicas int, archive *packtest.Archive) shipper {
	t.Helper()
	return shipper{ledgertest.New(t, replicas), t, archive}.start()
}

func (s shipper) start() shipper {
	key, err := keyring.ReaderKey(backupSecret)
	for _, n := range s.Nodes {
		n.Window, n.Archive = smallWindow, s.archive
		n.BackupKey = func(replica.Scan) ([]byte, error) { return key, err }
		n.Start()
	}
	s.AwaitReady()
	return s
}

func (s shipper) save(subject string) ledger.Saved {
	return save(s.t, s.Client(), proposal(s.Client(), "north", subject))
}

func (s shipper) trust() shipping.Trust {
	return shipping.Trust{Secrets: [][]byte{backupSecret}, Signers: s.Authority.Issue(identity.Ledger, "reader").Signers()}
}

func (s shipper) fetch() (vfs.FS, backup.Fetched) {
	s.t.Helper()
	tape := vfs.NewMem()
	fetched, err := backup.Fetch(s.t.Context(), s.archive, s.trust(), tape, "/backup", quietly)
	require.NoError(s.t, err)
	_, err = backup.Check(s.t.Context(), tape, "/backup", s.archive, quietly)
	require.NoError(s.t, err)
	return tape, fetched
}

// backedUp returns the number of the last verdict that a recovery would have.
func (s shipper) backedUp() (seq uint64) {
	s.t.Helper()
	tape, _ := s.fetch()
	require.NoError(s.t, backup.Read(s.t.Context(), tape, "/backup", "/work", s.archive, quietly, func(c *backup.Content) error {
		head, err := c.Head("north")
		seq = head.Seq
		return err
	}))
	return seq
}

func (s shipper) names() []string {
	names, err := s.archive.ListVersions(s.t.Context(), "backup-")
	require.NoError(s.t, err)
	return names
}

// decrypted returns every version of the backup's objects.
func (s shipper) decrypted() packtest.Stored {
	stored := packtest.Stored{}
	for _, name := range s.names() {
		add := func(object io.ReaderAt, size int64, err error) {
			if err != nil {
				return // It has no current version.
			}
			content, err := io.ReadAll(io.NewSectionReader(object, 0, size))
			require.NoError(s.t, err)
			plain, err := keyring.Open([][]byte{backupSecret}, "regioncheck "+name, identity.Unverified(content))
			require.NoError(s.t, err)
			stored[name] = append(stored[name], plain...)
		}
		add(s.archive.Open(s.t.Context(), name))
		earlier, _ := s.archive.Earlier(s.t.Context(), name)
		for _, v := range earlier {
			add(v.Open(s.t.Context()))
		}
	}
	return stored
}

func TestTheArchivesBackupOutlastsFaultsAndElections(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simtest.Test(t, func(t *testing.T) {
				t.Helper()
				shipAmidFaults(t, seed)
			})
		})
	}
}

func shipAmidFaults(t *testing.T, seed uint64) {
	t.Helper()
	s, random := startShipping(t, 3), rand.New(rand.NewPCG(seed, 1))
	var drawing sync.Mutex
	faults := rand.New(rand.NewPCG(seed, 2))
	flaky := func(context.Context) error {
		drawing.Lock()
		defer drawing.Unlock()
		if faults.IntN(12) == 0 {
			return errors.New("the bucket is flaky")
		}
		return nil
	}
	last := s.save("ann")
	time.Sleep(mostLost)
	var reached uint64
	for range 12 {
		s.archive.Fault.Store(&flaky)
		switch random.IntN(4) {
		case 0:
			leader := s.Leader()
			leader.Kill()
			leader.Start()
			s.AwaitReady()
		case 1:
			remove(t, s.Client(), forgotten)
		default:
			saveFillers(t, s.Cluster)
		}
		last = s.save("ann")
		time.Sleep(time.Duration(random.IntN(4000)) * time.Millisecond)
		s.archive.Fault.Store(nil)
		now := s.backedUp()
		require.GreaterOrEqual(t, now, reached, "no step takes a verdict out of the backup")
		reached = now
	}
	time.Sleep(mostLost)
	require.Equal(t, last.Seq, s.backedUp())

	before := audit(t, s.Client())
	for _, n := range s.Nodes {
		n.Wipe()
	}
	tape, _ := s.fetch()
	_, err := restore(t, tape, s.Nodes[0])
	require.NoError(t, err)
	s.Nodes[0].Start()
	s.AwaitReady()
	require.Equal(t, before, audit(t, s.Client()))
}

func TestAPurgeWaitsForEveryVersionOfTheBackup(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		s.save(forgotten)
		time.Sleep(mostLost)
		require.NotEmpty(t, s.decrypted().Holding([]byte(forgotten)))
		require.Empty(t, packtest.Stored{}.AddArchive(t, s.archive).Holding([]byte(forgotten)), "it is encrypted")

		s.archive.Locked.Store(true)
		remove(t, s.Client(), forgotten)
		require.Positive(t, awaitArchiveProblem(t, s.Cluster, "back up the snapshot").Purging)
		time.Sleep(mostLost)
		require.Positive(t, awaitArchiveProblem(t, s.Cluster, "back up the snapshot").Purging)
		s.archive.Locked.Store(false)
		awaitPurge(t, s.Cluster)
		require.Empty(t, s.decrypted().Holding([]byte(forgotten)))
	})
}

func TestAHungArchiveHoldsUpOnlyThoseWhoWaitForIt(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		s.save("ann")
		time.Sleep(mostLost)
		thawed := make(chan struct{})
		s.archive.Fault.Store(new(func(ctx context.Context) error {
			select {
			case <-thawed:
			case <-ctx.Done():
			}
			return ctx.Err()
		}))
		require.NoError(t, s.Client().AwaitArchive(patient(t)), "nothing is listed")
		remove(t, s.Client(), forgotten)
		require.ErrorIs(t, s.Client().AwaitArchive(patient(t)), entry.ErrArchive)
		outgrow(t, s.Cluster) // so that entries are packed before they are shipped
		last := s.save("bob")

		close(thawed)
		require.NoError(t, s.Client().AwaitArchive(patient(t)))
		lists, err := s.archive.List(t.Context(), "list-")
		require.NoError(t, err)
		require.NotEmpty(t, lists)
		time.Sleep(mostLost)
		require.Equal(t, last.Seq, s.backedUp())
	})
}

func TestAQuietLedgersPiecesAreMergedAndLostOnesAreShippedAgain(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		const rounds = 65
		s := startShipping(t, 1)
		for range rounds {
			s.save("ann")
			time.Sleep(2 * time.Second)
		}
		require.Less(t, len(s.names()), rounds/2)
		for _, name := range s.names() {
			s.archive.Objects.Delete(name)
		}
		time.Sleep(time.Minute + mostLost)
		require.EqualValues(t, rounds, s.backedUp())
	})
}

func TestAFetchEndsBeforeAPieceThatIsNotAReplicas(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		for _, subject := range []string{"ann", forgotten, "cy"} {
			s.save(subject)
			time.Sleep(mostLost / 2)
		}
		s.Nodes[0].Kill()
		name := s.decrypted().Holding([]byte(forgotten))[0]
		stored, _ := s.archive.Objects.Load(name)
		sound := stored.([]byte)
		signedBy := func(id *identity.Identity) []byte {
			signed, err := id.Sign("regioncheck "+name, identity.Unverified(sound))
			require.NoError(t, err)
			return signed
		}
		for _, content := range [][]byte{
			{}, sound[:len(sound)-1], signedBy(s.Authority.Issue(identity.Verifier, "v1")), signedBy(identitytest.New(t).Issue(identity.Ledger, "ledger-1")),
		} {
			s.archive.Objects.Store(name, content)
			_, fetched := s.fetch()
			require.Len(t, fetched.Faults, 2)
			require.Contains(t, fetched.Faults[0], name)
			require.EqualValues(t, 1, s.backedUp())
		}
	})
}

func TestARestoredLedgerLeavesTheLostHistorysBackupUntilAnErasure(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		s.save("ann")
		time.Sleep(mostLost)
		old, _ := s.fetch()
		lost := s.save(forgotten)
		time.Sleep(mostLost)
		s.Nodes[0].Wipe()
		before := slices.Sorted(slices.Values(s.names()))
		_, err := restore(t, old, s.Nodes[0])
		require.NoError(t, err)
		s.Nodes[0].Start()
		s.AwaitReady()
		later := s.save("bob")
		time.Sleep(mostLost)
		require.Equal(t, before, slices.Sorted(slices.Values(s.names())), "it may be a rehearsal")
		require.Equal(t, lost.Seq, s.backedUp())

		leader := awaitArchiveProblem(t, s.Cluster, "take-archive")
		require.NoError(t, backup.TakeArchive(t.Context(), s.NewClient(identity.Ledger), leader, s.archive))
		time.Sleep(mostLost)
		require.Equal(t, later.Seq, s.backedUp())
		require.NotEmpty(t, s.decrypted().Holding([]byte(forgotten)))
		remove(t, s.Client(), forgotten)
		awaitPurge(t, s.Cluster)
		require.Empty(t, s.decrypted().Holding([]byte(forgotten)))
	})
}

func TestThePartsOfACheckReadEachPackOnceAndAResumedOneSkipsThem(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		outgrow(t, s.Cluster)
		time.Sleep(mostLost)
		s.Nodes[0].Kill()
		tape, _ := s.fetch()
		check := func(share backup.Share) error {
			_, err := backup.CheckShare(t.Context(), tape, "/backup", s.archive, share, quietly, quietly)
			return err
		}
		var read strings.Builder
		for part := range uint64(3) {
			require.NoError(t, check(backup.Share{Part: part, Parts: 3, Record: &read}))
		}
		packs := s.archive.Names()
		require.ElementsMatch(t, packs, strings.Fields(read.String()))
		s.archive.Objects.Delete(packs[0])
		require.ErrorContains(t, check(backup.Share{}), packs[0])
		require.NoError(t, check(backup.Share{Good: map[string]bool{packs[0]: true}}))
	})
}
