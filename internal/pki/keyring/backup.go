package keyring

import (
	"crypto/sha256"

	"regioncheck/api"
)

// BackupSecret returns what opens the backup in the archive, or nil for a keyring with no authority. It follows from the active
// authority, so the rotation that shuts a thief out of the cluster also shuts it out of later backups.
func (k *Keys) BackupSecret() []byte {
	authority := k.Active(api.KeyAuthority)
	if authority == nil {
		return nil
	}
	sum := sha256.Sum256(append([]byte("regioncheck backup key v1 "), authority.Secret...))
	return sum[:]
}
