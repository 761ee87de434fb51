package ledger_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/ledger/store"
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
		require.Len(t, changes, 1)
	})
}

func TestALedgerThatIsShutOutOfItsArchiveDoesNotSayThatAnErasureIsThere(t *testing.T) {
	for name, shutOut := range map[string]func(shipper){
		"damaged holder": func(s shipper) { s.archive.Objects.Store("holder.json", []byte("{")) },
		"replaced by a recovery": func(s shipper) {
			holder, err := pack.ReadHolder(s.t.Context(), s.archive)
			require.NoError(s.t, err)
			require.NoError(s.t, backup.Claim(s.t.Context(), s.archive, holder.Founding, 2e12, 0))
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

func TestARehearsalDoesNotWaitForTheArchive(t *testing.T) {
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
		require.NoError(t, s.Client().AwaitArchive(patient(t)))
	})
}
