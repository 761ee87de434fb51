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

// listKeys makes a change of the keyring outlast a recovery.
func listKeys(tx *catalog.Tx, before, after *keyring.Keys, encrypted *keyring.Encrypted) error {
	activated, onlyRotates := after.OnlyRotates(before)
	if !onlyRotates {
		listRevocations(tx, before, after, encrypted)
		tx.Outlast("changed the shared keys")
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

// rotateKey leaves a keyring that has moved on. So does a late list that has the whole keyring.
func (r *Registry) rotateKey(tx *catalog.Tx, rotated rotatedKey) error {
	keys, err := r.guardedKeys(tx)
	if err != nil || keys.Active(rotated.Kind).ID != rotated.Retired {
		return err
	}
	// If a recovery lost a rotation and the operator made another, the other's key is the one in use.
	for _, later := range rotatedKeys.Waiting(tx.Snapshot()) {
		if later.Kind == rotated.Kind && later.Retired == rotated.Retired {
			rotated = later
		}
	}
	lost, err := r.Decrypt(rotated.Successor)
	if errors.Is(err, keyring.ErrNotAReader) || errors.Is(err, keyring.ErrWrongRecoveryKey) || errors.Is(err, keyring.ErrNoRecoveryKey) {
		return nil // The readers have changed since the recovery.
	} else if err != nil {
		return err
	}
	return r.ChangeKeys(tx, func(keys *keyring.Keys) error {
		// It may have been revoked since the recovery, or its audit key replaced.
		if successor := lost.Active(rotated.Kind); successor != nil {
			if key := keys.Adopt(*successor); key != nil && (key.Kind != api.KeySigning || key.Endorsement != nil) {
				return keys.Activate(key)
			}
		}
		return nil
	})
}
