package enrol

import (
	"crypto/ed25519"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/pki/keyring"
)

func TestARecoveryKeyThatIsReplacedDuringAnUpgradeIsShutOutAtItsFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		before, err := keyring.NewKeys(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
		require.NoError(t, err)
		before.Recovery, err = keyring.NewRecoverySecret().Public()
		require.NoError(t, err)
		secret, after := keyring.NewRecoverySecret(), before.Clone()
		after.Recovery, err = secret.Public()
		require.NoError(t, err)
		after.NoteRecoveryKey(before) // as release 0.7.0 did at cluster version 2
		encrypted, err := after.Encrypt()
		require.NoError(t, err)
		store := catalogtest.NewAt(version.V2)
		r := &Registry{Catalog: catalog.New(store), Decrypt: secret.Open}
		require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
			keyrings.Unlisted().Put(tx, keyringID, *encrypted)
			return nil
		}))
		store.Finish()
		_, err = r.Catalog.Sync(t.Context())
		require.NoError(t, err)
		go r.KeepBackupKey(t.Context())
		time.Sleep(5 * backupKeyEvery)

		keys, err := r.Keys(r.Catalog.Snapshot())
		require.NoError(t, err)
		require.NotEqual(t, before.BackupSecret(), keys.BackupSecret())
		listed, err := store.Scan(t.Context(), ledger.Range{From: entry.LastingKind + "/", To: entry.LastingKind + "/" + ledger.LastKey})
		require.NoError(t, err)
		require.Len(t, listed.Entries, 1, "a recovery finds the new key in the list")
	})
}

func TestARecoveryKeyThatTheEarlierReleaseReplacedIsShutOutAtTheFinish(t *testing.T) {
	for _, replaces := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			stored, err := keyring.NewKeys(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
			require.NoError(t, err)
			secret, store := make([]byte, 32), catalogtest.NewAt(version.V2)
			stored.Readers["c1"], err = keyring.ReaderKey(secret)
			require.NoError(t, err)
			r := &Registry{Catalog: catalog.New(store), Decrypt: func(e *keyring.Encrypted) (*keyring.Keys, error) {
				return e.Decrypt("c1", [][]byte{secret})
			}}
			for range 2 {
				if replaces || stored.Recovery == nil {
					stored.Recovery, err = keyring.NewRecoverySecret().Public()
					require.NoError(t, err)
				}
				encrypted, err := stored.Encrypt()
				require.NoError(t, err)
				require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
					keyrings.Put(tx, keyringID, *encrypted)
					Nodes.Put(tx, "c1", Node{Spec: api.NodeSpec{Name: "c1", Role: "coordinator"}})
					return nil
				}))
			}
			store.Finish()
			_, err = r.Catalog.Sync(t.Context())
			require.NoError(t, err)
			go r.KeepBackupKey(t.Context())
			time.Sleep(5 * backupKeyEvery)

			keys, err := r.Keys(r.Catalog.Snapshot())
			require.NoError(t, err)
			if replaces {
				require.NotEqual(t, stored.BackupSecret(), keys.BackupSecret())
				require.Equal(t, [][]byte{stored.BackupSecret()}, keys.EarlierBackupSecrets, "it is changed once, and the last backup still opens")
			} else {
				require.Equal(t, stored.BackupSecret(), keys.BackupSecret())
			}
		})
	}
}
