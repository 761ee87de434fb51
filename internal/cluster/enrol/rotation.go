package enrol

import (
	"context"
	"errors"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/pki/keyring"
)

// The keyring grows with each rotation, so a rotation lists only its new key. A key that is only staged is not listed, since
// nothing rests on it. Any other change lists the whole keyring, which makes the rotations before it needless.
const rotatedKeys = catalog.Redo[rotatedKey]("keyrotation")

type rotatedKey struct {
	Kind    api.KeyKind `json:"kind"`
	Retired string      `json:"retired"`
	// Successor is a keyring with one key.
	Successor *keyring.Encrypted `json:"successor"`
}

// putKeys stores the keyring, and lists what its change means. No rule of its kind could, since it is encrypted.
func putKeys(tx *catalog.Tx, before, after *keyring.Keys, encrypted *keyring.Encrypted) error {
	activated, onlyRotates := after.OnlyRotates(before)
	// A recovery from the archive finds the backup key in the list, so each keyring that has a new one must be there.
	if stored, _ := keyrings.Get(tx.Snapshot(), keyringID); onlyRotates && string(stored.BackupKey) == string(encrypted.BackupKey) {
		keyrings.Unlisted().Put(tx, keyringID, *encrypted)
	} else {
		keyrings.Put(tx, keyringID, *encrypted)
		listRevocations(tx, before, after, encrypted)
		tx.Describe("changed the shared keys")
	}
	for _, key := range activated {
		successor, err := after.EncryptOne(key)
		if err != nil {
			return err
		}
		rotatedKeys.List(tx, rotatedKey{key.Kind, before.Active(key.Kind).ID, successor}, "put the %s key %s to use", key.Kind, key.ID)
	}
	return nil
}

// RedoRotations makes again the rotations of shared keys that a recovery has lost.
func (r *Registry) RedoRotations(ctx context.Context) error {
	return rotatedKeys.Run(ctx, r.Catalog, r.rotateKey)
}

func (r *Registry) rotateKey(tx *catalog.Tx, rotated rotatedKey) error {
	keys, err := r.guardedKeys(tx)
	if err != nil {
		return err
	}
	successor, err := r.successor(tx.Snapshot(), keys, rotated)
	if successor == nil {
		return err
	}
	return r.ChangeKeys(tx, func(keys *keyring.Keys) error { return putToUse(keys, successor) })
}

// withLostRotations returns the keys as RedoRotations will leave them. That reports any error.
func (r *Registry) withLostRotations(s *catalog.Snapshot, keys *keyring.Keys) *keyring.Keys {
	for _, rotated := range rotatedKeys.Waiting(s) {
		if successor, _ := r.successor(s, keys, rotated); successor != nil {
			if changed := keys.Clone(); putToUse(changed, successor) == nil {
				keys = changed
			}
		}
	}
	return keys
}

// successor returns the key of a lost rotation, or nil if the keyring has moved on. So it has if a list had the whole keyring.
func (r *Registry) successor(s *catalog.Snapshot, keys *keyring.Keys, rotated rotatedKey) (*keyring.Key, error) {
	if keys.Active(rotated.Kind).ID != rotated.Retired {
		return nil, nil //nolint:nilnil // nothing is due
	}
	// If a recovery lost a rotation and the operator made another, the other's key is the one in use.
	for _, later := range rotatedKeys.Waiting(s) {
		if later.Kind == rotated.Kind && later.Retired == rotated.Retired {
			rotated = later
		}
	}
	lost, err := r.Decrypt(rotated.Successor)
	if errors.Is(err, keyring.ErrNotAReader) || errors.Is(err, keyring.ErrWrongRecoveryKey) || errors.Is(err, keyring.ErrNoRecoveryKey) {
		return nil, nil //nolint:nilnil // the readers have changed since the recovery
	} else if err != nil {
		return nil, err
	}
	return lost.Active(rotated.Kind), nil
}

// putToUse leaves out a key that has been revoked since the recovery, or whose audit key has been replaced.
func putToUse(keys *keyring.Keys, successor *keyring.Key) error {
	if key := keys.Adopt(*successor); key != nil && (key.Kind != api.KeySigning || key.Endorsement != nil) {
		return keys.Activate(key)
	}
	return nil
}
