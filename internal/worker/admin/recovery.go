package admin

import (
	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/pki/keyring"
)

func (s *service) setRecoveryKey(r *web.Request) (any, error) {
	var key api.RecoveryKey
	if err := r.Decode(&key, maxBodyBytes); err != nil {
		return nil, err
	}
	return s.changeKeys(r, done{}, func(_ *catalog.Snapshot, keys *keyring.Keys) error {
		return refusal(api.CodeBadRequest, keys.SetRecovery(&key))
	})
}

// recoverAdminKey gives a new admin key to whoever has the recovery key.
func (s *service) recoverAdminKey(r *web.Request) (any, error) {
	var proof api.RecoveryProof
	if err := r.Decode(&proof, maxBodyBytes); err != nil {
		return nil, err
	}
	secret := catalog.NewSecret(APIKeyPrefix)
	hash, key := catalog.HashSecret(secret), catalog.AdminKey("made with the recovery key")
	err := s.Catalog.Update(r.Context(), func(tx *catalog.Tx) error {
		keys, err := s.Registry.Keys(tx.Snapshot())
		if err != nil {
			return err
		}
		if !keys.Proves(proof) {
			return api.Refuse(api.CodeUnauthorized, "that is not this cluster's recovery key")
		}
		tx.Outlast("created the admin key %s", hash[:catalog.IDDigits])
		catalog.APIKeys.Put(tx, hash, key)
		return nil
	})
	if err != nil {
		return nil, err
	}
	created := describeAPIKey(hash, &key)
	created.Secret = secret
	s.Log.Warn("made an admin key for the holder of the recovery key", "key", created.ID, "from", r.RemoteAddr)
	return created, nil
}
