package admin

import (
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/pki/keyring"
)

func (s *service) setRecoveryKey(r *web.Request) (any, error) {
	var key api.RecoveryKey
	if err := r.Decode(&key, maxBodyBytes); err != nil {
		return nil, err
	}
	if err := checkEndsWithCaller(r, time.Time{}); err != nil {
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
	proven := func(snapshot *catalog.Snapshot) error {
		keys, err := s.Registry.Keys(snapshot)
		if err != nil {
			return err
		}
		if !keys.Proves(proof) {
			return api.Refuse(api.CodeUnauthorized, "that is not this cluster's recovery key")
		}
		return nil
	}
	// A recovery key that has been replaced does not even get its earlier answer.
	snapshot, err := s.Catalog.Sync(r.Context())
	if err != nil {
		return nil, err
	} else if err := proven(snapshot); err != nil {
		return nil, err
	}
	secret := catalog.NewSecret(APIKeyPrefix)
	hash, key := catalog.HashSecret(secret), catalog.AdminKey("made with the recovery key")
	created := describeAPIKey(hash, &key)
	created.Secret = secret
	answer, err := r.Change(func(tx *catalog.Tx) (any, error) {
		enrol.GuardKeys(tx)
		tx.Exempt()
		tx.Describe("created the admin key %s", created.ID)
		catalog.APIKeys.Put(tx, hash, key)
		return created, proven(tx.Snapshot())
	})
	if _, made := answer.(api.APIKey); made && err == nil {
		s.Log.Warn("made an admin key for the holder of the recovery key", "key", created.ID, "from", r.RemoteAddr)
	}
	return answer, err
}
