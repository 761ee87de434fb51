// Package keyring holds the secrets that all coordinators share: the keys that
// seal tokens, sign verdicts and issue certificates. They are kept in the
// catalog, encrypted to each coordinator's own secret and to the recovery key,
// so neither a replica's disk nor a backup gives them away.
package keyring

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/sig"
)

// Keys is the content of the keyring. Change a copy from Decrypt, and store
// what Encrypt makes of it.
type Keys struct {
	// AuditKey is the key that auditors pin. Its private half stays with the
	// operator, and endorses each signing key.
	AuditKey sig.PublicKey `json:"audit_key"`
	// AuditKeyChanges tells one use of an audit key from a later one. 0.3.0 did not count.
	AuditKeyChanges int   `json:"audit_key_changes,omitzero"`
	List            []Key `json:"keys"`
	// Readers holds the public half of each coordinator's secret, by its name.
	Readers map[string][]byte `json:"readers"`
	// Recovery is the public half of the operator's RecoverySecret. A cluster of 0.1.1 has none at first.
	Recovery *api.RecoveryKey `json:"recovery,omitzero"`
	// BackupSalt and EarlierBackupSecrets are kept by RenewBackupSecret, from cluster version 3.
	BackupSalt           []byte   `json:"backup_salt,omitzero"`
	EarlierBackupSecrets [][]byte `json:"earlier_backup_secrets,omitzero"`
	// SaltDue says that the recovery key was replaced before that version. An earlier release ignores it, and may drop it.
	SaltDue bool `json:"salt_due,omitzero"`
}

// A Key is one shared secret.
type Key struct {
	api.Key
	// Secret is erased as soon as nothing needs it.
	Secret []byte `json:"secret,omitzero"`
	// Since is when the key took its present state, or was first endorsed.
	Since time.Time `json:"since"`
}

// NewKeys returns a new cluster's keyring, with one active key of each kind.
func NewKeys(auditKey ed25519.PrivateKey) (*Keys, error) {
	keys := &Keys{Readers: map[string][]byte{}}
	for _, kind := range []api.KeyKind{api.KeySealing, api.KeySigning, api.KeyAuthority} {
		key, err := keys.Stage(kind)
		if err != nil {
			return nil, err
		}
		key.State = api.KeyActive
	}
	signing := keys.Active(api.KeySigning)
	public := sig.NewSigner(auditKey).Public()
	return keys, keys.Endorse(public, map[string][]byte{signing.ID: ed25519.Sign(auditKey, api.EndorsedMessage(signing.Public))})
}

// Find returns the key with that id, or nil.
func (k *Keys) Find(id string) *Key { return k.first(func(key Key) bool { return key.ID == id }) }

// Active returns the key of that kind that is in use.
func (k *Keys) Active(kind api.KeyKind) *Key { return k.inState(kind, api.KeyActive) }

func (k *Keys) inState(kind api.KeyKind, state api.KeyState) *Key {
	return k.first(func(key Key) bool { return key.Kind == kind && key.State == state })
}

func (k *Keys) first(match func(Key) bool) *Key {
	if i := slices.IndexFunc(k.List, match); i >= 0 {
		return &k.List[i]
	}
	return nil
}

// Stage adds a key that everyone accepts and no one uses yet. If one is staged
// already it returns that, so an interrupted rotation can be run again.
func (k *Keys) Stage(kind api.KeyKind) (*Key, error) {
	if staged := k.inState(kind, api.KeyStaged); staged != nil {
		return staged, nil
	}
	key := Key{Secret: random(32)}
	switch kind {
	case api.KeySealing:
		// A random id is not given out twice even after a restore from backup.
		key.ID = hex.EncodeToString(random(4))
	case api.KeySigning:
		public := sig.NewSigner(ed25519.NewKeyFromSeed(key.Secret)).Public()
		key.Public, key.ID = public[:], api.SigningKeyID(public[:])
	case api.KeyAuthority:
		authority, err := identity.NewAuthority()
		if err != nil {
			return nil, err
		}
		if key.Secret, err = authority.Encode(); err != nil {
			return nil, err
		}
		key.Public, key.ID = authority.Certificate.Raw, AuthorityID(authority.Certificate)
	default:
		return nil, fmt.Errorf("%q is not a kind of key: use sealing, signing or authority", kind)
	}
	key.Kind, key.CreatedAt = kind, time.Now().UTC().Truncate(time.Second)
	key.move(api.KeyStaged)
	k.List = append(k.List, key)
	return &k.List[len(k.List)-1], nil
}

// revokedKept is how many revoked sealing keys stay on show.
const revokedKept = 8

// Prune forgets old revoked sealing keys, since an unknown one is refused just the same. Each revocation stores and
// lists the whole keyring, so all that it keeps is paid for again and again.
func (k *Keys) Prune() {
	var kept []Key
	revoked := 0
	for _, key := range slices.Backward(k.List) {
		if key.Kind == api.KeySealing && key.State == api.KeyRevoked {
			if revoked++; revoked > revokedKept {
				continue
			}
		}
		kept = append(kept, key)
	}
	slices.Reverse(kept)
	k.List = kept
}

// DropReader keeps later versions of the keyring from a coordinator.
func (k *Keys) DropReader(name string) {
	delete(k.Readers, name)
	k.revokeStaged()
}

// revokeStaged is for when a reader leaves. It knows the staged keys, and the next rotation would put them to use.
func (k *Keys) revokeStaged() {
	for i := range k.List {
		if key := &k.List[i]; key.State == api.KeyStaged {
			_ = key.Revoke() // Only an active key refuses.
		}
	}
}

// Activate puts a staged key to use, and retires the one before it.
func (k *Keys) Activate(key *Key) error {
	switch {
	case key.State == api.KeyActive:
		return nil
	case key.State != api.KeyStaged:
		return fmt.Errorf("key %s is %s, and only a staged key can be put to use", key.ID, key.State)
	case key.Kind == api.KeySigning && key.Endorsement == nil:
		return fmt.Errorf("signing key %s is not endorsed by the audit key", key.ID)
	}
	old := k.Active(key.Kind)
	old.move(api.KeyRetired)
	// An old token must still open, to fetch the verdict that it earned.
	if old.Kind != api.KeySealing {
		old.Secret = nil
	}
	key.move(api.KeyActive)
	return nil
}

// Revoke makes everything that rests on a key worthless.
func (key *Key) Revoke() error {
	if key.State == api.KeyActive {
		return fmt.Errorf("%s key %s is in use: rotate it first", key.Kind, key.ID)
	}
	key.move(api.KeyRevoked)
	key.Secret = nil
	return nil
}

// Withdraw revokes a key even if it is in use. It is then replaced by the given successor, which may be nil, or else by
// a staged or new key. A signing key that takes its place may have yet to be endorsed.
func (k *Keys) Withdraw(id string, successor *Key) (err error) {
	if old := k.Find(id); old.State == api.KeyActive {
		kind := old.Kind
		var next *Key
		if successor != nil {
			next = k.Adopt(*successor)
		}
		if next == nil {
			if next, err = k.Stage(kind); err != nil {
				return err
			}
		}
		k.Find(id).move(api.KeyRetired)
		next.move(api.KeyActive)
	}
	return k.Find(id).Revoke()
}

// Endorse records the audit key's endorsements, by signing key id. The audit
// key may be a new one if it endorses every signing key that is published.
func (k *Keys) Endorse(auditKey sig.PublicKey, endorsements map[string][]byte) error {
	for i := range k.List {
		key := &k.List[i]
		if key.Kind != api.KeySigning || key.State == api.KeyRevoked {
			continue
		}
		if endorsement, ok := endorsements[key.ID]; ok && key.Endorsement == nil {
			key.Endorsement, key.Since = endorsement, time.Now()
		} else if ok {
			key.Endorsement = endorsement
		}
		if key.Endorsement != nil && !key.JWK().EndorsedBy(auditKey) {
			return errors.New("signing key " + key.ID + " is not endorsed by that audit key")
		}
	}
	if k.AuditKey != auditKey {
		k.AuditKey, k.AuditKeyChanges = auditKey, k.AuditKeyChanges+1
	}
	return nil
}

func (key *Key) move(state api.KeyState) { key.State, key.Since = state, time.Now() }

func (key *Key) sealID() (uint32, error) {
	id, err := hex.DecodeString(key.ID)
	if err != nil || len(id) != 4 {
		return 0, fmt.Errorf("sealing key %q has a malformed id", key.ID)
	}
	return binary.BigEndian.Uint32(id), nil
}

func random(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.Read(b) // never fails
	return b
}
