package ledger_test

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/ledger/store"
)

const (
	syncsAfter = 2 * time.Minute
	// seldom keeps the scrubber from a pack, as the size of a real archive does.
	seldom = 24 * time.Hour
)

func startShippingToASlowSyncer(t *testing.T, replicas int, scrubEvery time.Duration) shipper {
	t.Helper()
	s := shipper{ledgertest.New(t, replicas), t, &packtest.Archive{SyncsAfter: syncsAfter}}
	for _, n := range s.Nodes {
		n.ScrubEvery = scrubEvery
	}
	return s.start()
}

// packAndUpload has all verdicts so far put in the archive.
func (s shipper) packAndUpload() {
	s.t.Helper()
	remove(s.t, s.Client(), "nobody") // It makes the replicas pack their logs.
	awaitPurge(s.t, s.Cluster)
	awaitSnapshots(s.Cluster, allArchived)
	require.NotEmpty(s.t, s.archive.Names())
}

// packFiles counts those of all replicas.
func (s shipper) packFiles() (count int) {
	s.t.Helper()
	for _, n := range s.Nodes {
		names, err := pack.Folder{FS: n.Disk, Dir: packsDir}.Names()
		require.NoError(s.t, err)
		count += len(names)
	}
	return count
}

func (s shipper) losePacks() {
	for _, name := range s.archive.Names() {
		s.archive.Objects.Delete(name)
	}
}

func TestPacksOutlastAPowerCutOfAStoreThatHadNotSyncedThem(t *testing.T) {
	t.Parallel()
	for name, after := range map[string]func(shipper){
		"and nothing else": func(shipper) {},
		"which is down for long": func(s shipper) {
			s.archive.Fault.Store(new(func(context.Context) error { return errors.New("it is down") }))
			time.Sleep(syncsAfter + time.Minute)
			s.archive.Fault.Store(nil)
		},
		"and of the replica": func(s shipper) {
			ledgertest.PowerCut(0, s.Nodes...)
			s.Nodes[0].ScrubEvery = time.Minute // It paces the wait for the archive's holder.
			s.Nodes[0].Start()
			s.AwaitReady()
		},
	} {
		simtest.Run(t, name, func(t *testing.T) {
			s := startShippingToASlowSyncer(t, 1, seldom)
			saved := s.save("ann")
			s.packAndUpload()
			time.Sleep(time.Minute)
			s.losePacks()
			after(s)
			require.Contains(t, audit(t, s.Client()), saved)

			time.Sleep(2*syncsAfter + time.Minute)
			require.Zero(t, s.packFiles())
			require.Contains(t, audit(t, s.Client()), saved)
			require.Equal(t, saved.Seq, s.backedUp())
		})
	}
}

func TestAnErasureReachesTheFilesThatAreKeptAfterTheirUpload(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShippingToASlowSyncer(t, 3, seldom)
		s.save(forgotten)
		s.packAndUpload()
		remove(t, s.Client(), forgotten)
		awaitPurge(t, s.Cluster)
		require.GreaterOrEqual(t, s.packFiles(), len(s.Nodes))
		stored := packtest.Stored{}.AddArchive(t, s.archive)
		for _, n := range s.Nodes {
			stored.AddFolder(t, n.Disk, ledgertest.Dir)
		}
		require.Empty(t, stored.Holding([]byte(forgotten)))
	})
}

// unsyncedPurge erases one of so many verdicts from a pack that is only in the archive. It returns the changed objects as they were before.
func unsyncedPurge(t *testing.T, verdicts int) (shipper, map[any]any) {
	t.Helper()
	s := shipper{ledgertest.New(t, 1), t, &packtest.Archive{SyncsAfter: syncsAfter}}
	s.Nodes[0].Window = 64 << 20
	s.Nodes[0].Archive = s.archive
	s.Nodes[0].ScrubEvery = seldom
	s.Nodes[0].Start()
	s.AwaitReady()
	c := s.Client()
	proposals := []ledger.Proposal{proposal(c, "north", forgotten)}
	for len(proposals) < verdicts {
		proposals = append(proposals, proposal(c, "north", "ann"))
	}
	for _, result := range c.SaveAll(patient(t), proposals) {
		require.NoError(t, result.Err)
	}
	s.packAndUpload()
	time.Sleep(syncsAfter + time.Minute)
	require.Zero(t, s.packFiles())
	before := s.archivedVerdicts()
	remove(t, c, forgotten)
	awaitPurge(t, s.Cluster)
	maps.DeleteFunc(before, func(name, content any) bool {
		now, _ := s.archive.Objects.Load(name)
		return bytes.Equal(now.([]byte), content.([]byte))
	})
	require.NotEmpty(t, before)
	return s, before
}

// slicedVerdicts are enough for a pack to be archived as slices.
const slicedVerdicts = 2100

func TestAPurgeThatTheStoreHadNotSyncedIsMadeAgain(t *testing.T) {
	t.Parallel()
	for name, verdicts := range map[string]int{"a whole pack": 2, "slices": slicedVerdicts} {
		simtest.Run(t, name, func(t *testing.T) {
			s, before := unsyncedPurge(t, verdicts)
			for name, content := range before {
				s.archive.Objects.Store(name, content)
			}
			time.Sleep(syncsAfter + time.Minute)
			require.Empty(t, packtest.Stored{}.AddArchive(t, s.archive).Holding([]byte(forgotten)))
		})
	}
}

func TestKeptFilesGoEarlyOnceTheDiskIsShort(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShippingToASlowSyncer(t, 1, seldom)
		saved := s.save("ann")
		s.packAndUpload()
		require.Positive(t, s.packFiles())
		s.losePacks()
		setFree(256<<20+1, s.Nodes...)
		time.Sleep(mostLost)
		require.Zero(t, s.packFiles())
		require.Contains(t, audit(t, s.Client()), saved)
	})
}

func TestADamagedKeptFileGivesWayToItsObject(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShippingToASlowSyncer(t, 1, time.Second)
		saved := s.save("ann")
		s.packAndUpload()
		require.Positive(t, damage(t, s.Nodes[0].Disk, packsDir, []byte("north")))
		time.Sleep(mostLost)
		require.Zero(t, s.packFiles())
		require.Contains(t, audit(t, s.Client()), saved)
		require.Empty(t, s.member().ArchiveProblem)
	})
}

func (s shipper) checkFirstPack() error {
	snap, err := store.ReadSnapshot(s.Nodes[0].Disk, ledgertest.Dir)
	require.NoError(s.t, err)
	return pack.Folder{FS: s.Nodes[0].Disk, Dir: packsDir, Archive: s.archive}.Check(s.t.Context(), &snap.Packs[0])
}

func sliceCopies(n *ledgertest.Node) pack.SliceCopies {
	return pack.SliceCopies{FS: n.Disk, Dir: ledgertest.Dir + "/replaced"}
}

// copiedBy returns the packs of whose slices a replica has copies.
func (s shipper) copiedBy(n *ledgertest.Node) []pack.Info {
	packs, err := sliceCopies(n).Packs()
	require.NoError(s.t, err)
	return packs
}

func TestASliceOutlastsAPowerCutOfTheStoreJustAfterItsPurge(t *testing.T) {
	t.Parallel()
	for fault, inflict := range map[string]func(s shipper, name, before any){
		"lost":   func(s shipper, name, _ any) { s.archive.Objects.Delete(name) },
		"empty":  func(s shipper, name, _ any) { s.archive.Objects.Store(name, []byte{}) },
		"undone": func(s shipper, name, before any) { s.archive.Objects.Store(name, before) },
	} {
		for when, restarts := range map[string]bool{"alone": false, "with the replica's restart": true} {
			simtest.Run(t, fault+" "+when, func(t *testing.T) {
				s, changed := unsyncedPurge(t, slicedVerdicts)
				for name, before := range changed {
					inflict(s, name, before)
				}
				if restarts {
					s.Nodes[0].ScrubEvery = 6 * time.Minute // It paces the wait for the archive's holder too, which takes half as long.
					s.restartWith(s.archive)
					time.Sleep(syncsAfter)
				}
				time.Sleep(syncsAfter + time.Minute)
				require.NoError(t, s.checkFirstPack())
				require.Empty(t, packtest.Stored{}.AddArchive(t, s.archive).Holding([]byte(forgotten)))
				time.Sleep(syncsAfter + time.Minute)
				require.Empty(t, s.copiedBy(s.Nodes[0]))
			})
		}
	}
}

// A peer purges the slice next, and the replica that had purged it before must not keep its copy.
func TestAnErasureReachesTheCopiesOfSlicesThatWerePurgedJustBefore(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := shipper{ledgertest.New(t, 3), t, &packtest.Archive{SyncsAfter: syncsAfter}}
		for _, n := range s.Nodes {
			n.Window, n.Archive, n.ScrubEvery = 64<<20, s.archive, seldom
			n.Start()
		}
		s.AwaitReady()
		c := s.Client()
		subjects := []string{forgotten + "-1", forgotten + "-2", forgotten + "-3"}
		var proposals []ledger.Proposal
		for _, subject := range append(subjects, slices.Repeat([]string{"ann"}, slicedVerdicts)...) {
			proposals = append(proposals, proposal(c, "north", subject))
		}
		for _, result := range c.SaveAll(patient(t), proposals) {
			require.NoError(t, result.Err)
		}
		s.packAndUpload()
		time.Sleep(syncsAfter + time.Minute)
		require.Zero(t, s.packFiles())

		for _, subject := range subjects {
			holder := s.Nodes[max(0, slices.IndexFunc(s.Nodes, func(n *ledgertest.Node) bool { return len(s.copiedBy(n)) > 0 }))]
			holder.Freeze()
			remove(t, c, subject)
			time.Sleep(10 * time.Second)
			holder.Thaw()
			awaitPurge(t, s.Cluster)
			require.True(t, slices.ContainsFunc(s.Nodes, func(n *ledgertest.Node) bool { return len(s.copiedBy(n)) > 0 }))
			for _, n := range s.Nodes {
				s.requireOnlyCurrentCopies(n)
			}
		}
	})
}

// requireOnlyCurrentCopies compares bytes, since a search of a lone slice would not see through its compression.
func (s shipper) requireOnlyCurrentCopies(n *ledgertest.Node) {
	for _, info := range s.copiedBy(n) {
		stale, err := sliceCopies(n).Compare(s.t.Context(), s.archive, &info, func(name string) { s.t.Error("the archive lacks", name) })
		require.NoError(s.t, err)
		require.Empty(s.t, stale)
	}
}
