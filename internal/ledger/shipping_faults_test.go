package ledger_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
)

func TestAListThatLeavesTheArchiveIsPutThereAgain(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		s.save(forgotten)
		remove(t, s.Client(), forgotten)
		require.NoError(t, s.Client().AwaitArchive(patient(t)))
		before, _ := s.archive.List(t.Context(), "list-")
		for _, name := range before {
			s.archive.Objects.Delete(name)
		}
		time.Sleep(time.Minute + mostLost)
		after, _ := s.archive.List(t.Context(), "list-")
		require.Len(t, after, 1)
	})
}

func TestARecoveryFindsItsKeysThoughTheHolderIsDamaged(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		require.NoError(t, catalog.New(s.Client()).Update(patient(t), func(tx *catalog.Tx) error {
			catalog.APIKeys.Put(tx, catalog.HashSecret("secret"), catalog.AdminKey("listed, as a keyring is"))
			return nil
		}))
		require.NoError(t, s.Client().AwaitArchive(patient(t)))
		s.Nodes[0].Kill()
		s.archive.Objects.Store("holder.json", []byte("{"))
		changes, err := store.UnverifiedChanges(t.Context(), s.archive)
		require.NoError(t, err)
		require.Len(t, slices.Concat(slices.Collect(maps.Values(changes))...), 1)
	})
}

func TestALedgerThatIsShutOutOfItsArchiveDoesNotSayThatAnErasureIsThere(t *testing.T) {
	for name, shutOut := range map[string]func(shipper){
		"damaged holder": func(s shipper) { s.archive.Objects.Store("holder.json", []byte("{")) },
		"replaced by a recovery": func(s shipper) {
			holder, err := pack.ReadHolder(s.t.Context(), s.archive)
			require.NoError(s.t, err)
			require.NoError(s.t, backup.Claim(s.t.Context(), s.archive, holder.Founding, ledger.Member{History: 2e12}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.Test(t, func(t *testing.T) {
				s := startShipping(t, 1)
				s.save(forgotten)
				time.Sleep(mostLost)
				synctest.Wait() // so that no put of the holder is under way
				shutOut(s)
				remove(t, s.Client(), forgotten)
				awaitArchiveProblem(t, s.Cluster, "take-archive")
				require.ErrorIs(t, s.Client().AwaitArchive(patient(t)), entry.ErrArchive)
			})
		})
	}
}

func TestAPurgeEndsWithItsOwnLocksThoughLaterObjectsAreLocked(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		const lock = 3 * time.Minute
		s := startShippingTo(t, 1, &packtest.Archive{Versioned: true, LockedFor: lock})
		s.save(forgotten)
		time.Sleep(mostLost)
		remove(t, s.Client(), forgotten)
		for began := time.Now(); ; time.Sleep(lock / 6) {
			status, err := s.Client().Status(patient(t))
			require.NoError(t, err)
			if status.Members[0].Purging == 0 {
				break
			}
			require.Less(t, time.Since(began), 3*lock, status.Members[0].ArchiveProblem)
			outgrow(t, s.Cluster)
		}
		require.Empty(t, s.decrypted().Holding([]byte(forgotten)))
	})
}

func TestALockHoldsUpNoPurgeForLongerBecauseTheLeadMoves(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		const lock = time.Minute
		s := startShippingTo(t, 3, &packtest.Archive{Versioned: true, LockedFor: lock})
		purgedUnderANewLeader := func() bool {
			outgrow(t, s.Cluster)
			s.restartLeader()
			s.AwaitReady()
			time.Sleep(lock / 2)
			status, err := s.Client().Status(patient(t))
			require.NoError(t, err)
			return !slices.ContainsFunc(status.Members, func(m ledger.Member) bool { return m.Purging > 0 })
		}
		s.save(forgotten)
		time.Sleep(mostLost)
		remove(t, s.Client(), forgotten)
		require.False(t, purgedUnderANewLeader(), "the data is locked")
		for began := time.Now(); !purgedUnderANewLeader(); {
			require.Less(t, time.Since(began), 3*lock)
		}
		require.Empty(t, s.decrypted().Holding([]byte(forgotten)))
		require.True(t, purgedUnderANewLeader(), "it stays purged")
	})
}

func TestARestoredLedgerDoesNotSayThatAnErasureIsInAnArchiveThatItHasNotTaken(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		s.save(forgotten)
		time.Sleep(mostLost)
		s.Nodes[0].Wipe()
		tape, _ := s.fetch()
		_, err := restore(t, tape, s.Nodes[0])
		require.NoError(t, err)
		s.Nodes[0].Start()
		s.AwaitReady()
		remove(t, s.Client(), forgotten)
		awaitArchiveProblem(t, s.Cluster, "take-archive")
		require.ErrorIs(t, s.Client().AwaitArchive(patient(t)), entry.ErrArchive)
	})
}

func TestABackupThatIsOverwrittenIsPutThereAgain(t *testing.T) {
	for _, suffix := range []string{"-log", "-snapshot", ".rows", ""} {
		t.Run(suffix, func(t *testing.T) {
			simtest.Test(t, func(t *testing.T) {
				s := startShipping(t, 1)
				s.save(forgotten)
				remove(t, s.Client(), forgotten)
				outgrow(t, s.Cluster)
				last := s.save("last")
				time.Sleep(2 * time.Minute)
				var overwritten int
				for _, name := range s.names() {
					if strings.HasSuffix(name, suffix) {
						s.archive.Objects.Store(name, []byte("a slip"))
						overwritten++
					}
				}
				require.NotZero(t, overwritten, s.names())
				time.Sleep(2 * time.Minute)
				require.Equal(t, last.Seq, s.backedUp())
			})
		})
	}
}

func TestAListThatIsOverwrittenIsPutThereAgain(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		require.NoError(t, catalog.New(s.Client()).Update(patient(t), func(tx *catalog.Tx) error {
			catalog.APIKeys.Put(tx, catalog.HashSecret("secret"), catalog.AdminKey("listed, as a keyring is"))
			return nil
		}))
		require.NoError(t, s.Client().AwaitArchive(patient(t)))
		names, _ := s.archive.List(t.Context(), "list-")
		for _, name := range names {
			s.archive.Objects.Store(name, []byte("a slip"))
		}
		time.Sleep(time.Minute + mostLost)
		changes, err := store.UnverifiedChanges(t.Context(), s.archive)
		require.NoError(t, err)
		require.Len(t, slices.Concat(slices.Collect(maps.Values(changes))...), 1)
	})
}

func TestALedgerWaitsForTheArchiveFromTheMomentThatItIsTaken(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		s.save(forgotten)
		time.Sleep(mostLost)
		s.Nodes[0].Wipe()
		tape, _ := s.fetch()
		_, err := restore(t, tape, s.Nodes[0])
		require.NoError(t, err)
		s.Nodes[0].Start()
		s.AwaitReady()
		time.Sleep(mostLost)
		status, err := s.Client().Status(patient(t))
		require.NoError(t, err)
		require.NoError(t, backup.TakeArchive(patient(t), s.NewClient(identity.Ledger), status.Members[0], s.archive))

		remove(t, s.Client(), forgotten)
		require.Eventually(t, func() bool { return s.Client().AwaitArchive(patient(t)) == nil }, time.Minute, time.Millisecond)
		founding, err := s.Client().Founding(patient(t))
		require.NoError(t, err)
		list, _, err := store.ReadArchivedList(t.Context(), s.archive, founding, store.ListTrust{Signers: s.trust().Signers})
		require.NoError(t, err)
		require.Len(t, list.Removals, 1)
	})
}
