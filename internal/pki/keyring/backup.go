package keyring

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"slices"

	"regioncheck/api"
)

// BackupSecret returns what opens the backup in the archive, or nil for a keyring with no authority. It follows from the active
// authority, so the rotation that shuts a thief out of the cluster also shuts it out of later backups.
// A new recovery key changes it too, through BackupSalt.
func (k *Keys) BackupSecret() []byte {
	authority := k.Active(api.KeyAuthority)
	if authority == nil {
		return nil
	}
	sum := sha256.Sum256(slices.Concat([]byte("regioncheck backup key v1 "), authority.Secret, k.BackupSalt))
	return sum[:]
}

// keptBackupSecrets is more changes than an operator makes while one backup is being written.
const keptBackupSecrets = 8

// RenewBackupSecret ends a change to the keys. It shuts a recovery key that was replaced out of later backups. It also keeps the
// secret from before, since the archive's backup needs that until it has been written again.
func (k *Keys) RenewBackupSecret(before *Keys) {
	if k.NoteRecoveryKey(before); k.SaltDue {
		k.BackupSalt = []byte(rand.Text())
		k.SaltDue = false
	}
	if old := before.BackupSecret(); !bytes.Equal(old, k.BackupSecret()) {
		all := slices.Concat(k.EarlierBackupSecrets, [][]byte{old})
		k.EarlierBackupSecrets = all[max(len(all)-keptBackupSecrets, 0):]
	}
}

// NoteRecoveryKey sets SaltDue if a change has replaced the recovery key.
func (k *Keys) NoteRecoveryKey(before *Keys) {
	k.SaltDue = k.SaltDue || before.Recovery != nil && before.Recovery.ID() != k.Recovery.ID()
}
