package enrol

import (
	"context"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/keyring"
)

var backupKeys = version.Since(version.V2, "a key for continuous backups")

var renewedBackupKeys = version.Since(version.V3, "a new key for backups whenever the recovery key is replaced")

const (
	backupKeyEvery   = time.Second
	backupKeyTimeout = 10 * time.Second
)

// BackupKeyIn returns the public half of a stored catalog's backup key, or nil if it has none. It is for a replica.
func BackupKeyIn(scan func(ledger.Range) (ledger.Rows, error)) ([]byte, error) {
	const key = keyringKind + "/" + keyringID
	page, err := scan(ledger.Range{From: key, To: key + ledger.LastKey})
	for _, row := range page.Entries {
		if encrypted, ok := StoredKeyring(ledger.KV{Key: row.Key, Value: row.Value}); ok {
			return encrypted.BackupKey, err
		}
	}
	return nil, err
}

// KeepBackupKey stores the keyring again whenever it is as an earlier release wrote it, with no backup key, and once a finished
// upgrade lets it shut out a recovery key that was replaced. It runs until ctx ends.
func (r *Registry) KeepBackupKey(ctx context.Context) {
	lacks := func(s *catalog.Snapshot) bool {
		if keys, err := r.storedKeys(s); err == nil && keys.SaltDue && renewedBackupKeys.On(s.Version()) {
			return true
		}
		encrypted, found := keyrings.Get(s, keyringID)
		return found && encrypted.BackupKey == nil && backupKeys.On(s.Version())
	}
	for sleep.For(ctx, backupKeyEvery) == nil {
		if !lacks(r.Catalog.Snapshot()) {
			continue
		}
		attempt, cancel := context.WithTimeout(ctx, backupKeyTimeout)
		_ = r.Catalog.Update(attempt, func(tx *catalog.Tx) error { // It is tried again, and the backup's age shows a failure that lasts.
			if !lacks(tx.Snapshot()) {
				return nil
			}
			return r.ChangeKeys(tx, func(*keyring.Keys) error { return nil })
		})
		cancel()
	}
}
