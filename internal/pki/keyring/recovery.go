package keyring

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"regexp"

	"regioncheck/api"
)

// A RecoverySecret is the text that an operator keeps offline. It opens the keyring in a backup,
// and earns an admin key from a running cluster. Each use has its own derived key, so a coordinator
// that is shown the proof cannot open backups with it.
type RecoverySecret string

// recoveryPrefix holds the format's version.
const recoveryPrefix = "rcrecovery1_"

var recoveryForm = regexp.MustCompile(`^` + recoveryPrefix + `[A-Z2-7]{52,}$`)

// These say why a recovery key does not open a keyring.
var (
	ErrWrongRecoveryKey = errors.New("the recovery key is another cluster's, or was not this one's at the time of the backup")
	ErrNoRecoveryKey    = errors.New("the cluster had no recovery key at the time of the backup: give a coordinator's --credentials instead")
)

// NewRecoverySecret returns a secret of over 256 random bits.
func NewRecoverySecret() RecoverySecret {
	return RecoverySecret(recoveryPrefix + rand.Text() + rand.Text())
}

// ParseRecoverySecret refuses text that NewRecoverySecret could not have made.
func ParseRecoverySecret(text string) (RecoverySecret, error) {
	if !recoveryForm.MatchString(text) {
		return "", errors.New("it is not a recovery key, which is one line that starts with " + recoveryPrefix)
	}
	return RecoverySecret(text), nil
}

func (s RecoverySecret) derive(use string) []byte {
	sum := sha256.Sum256([]byte(use + " " + string(s)))
	return sum[:]
}

// Proof returns what shows a coordinator that the caller has the secret.
func (s RecoverySecret) Proof() api.RecoveryProof { return api.RecoveryProof{Proof: s.derive("proof")} }

// Public returns what the cluster keeps of the secret.
func (s RecoverySecret) Public() (*api.RecoveryKey, error) {
	reader, err := ReaderKey(s.derive("reader"))
	hash := sha256.Sum256(s.Proof().Proof)
	return &api.RecoveryKey{Reader: reader, ProofHash: hash[:]}, err
}

// Open decrypts the recovery key's copy of a keyring.
func (s RecoverySecret) Open(e *Encrypted) (*Keys, error) {
	keys, err := e.Decrypt(recoveryReader, [][]byte{s.derive("reader")})
	switch {
	case e.Copies[recoveryReader] == nil:
		return nil, ErrNoRecoveryKey
	case errors.Is(err, ErrNotAReader):
		return nil, ErrWrongRecoveryKey
	}
	return keys, err
}

// recoveryReader names the recovery key's copy. No node's name has a space.
const recoveryReader = "recovery key"

// SetRecovery replaces the recovery key.
func (k *Keys) SetRecovery(key *api.RecoveryKey) error {
	if _, err := Seal(key.Reader, keyringPurpose, nil); err != nil || len(key.ProofHash) != sha256.Size {
		return errors.New("reader must be an X25519 public key, and proof_hash a SHA-256")
	}
	if k.Recovery != nil && !bytes.Equal(k.Recovery.Reader, key.Reader) {
		k.revokeStaged()
	}
	k.Recovery = key
	return nil
}

// Proves reports whether the proof is of the recovery key.
func (k *Keys) Proves(proof api.RecoveryProof) bool {
	return k.Recovery != nil && sha256.Sum256(proof.Proof) == [sha256.Size]byte(k.Recovery.ProofHash)
}

// Renew replaces every key of a kind with one new key, and revokes the others.
func (k *Keys) Renew(kind api.KeyKind) error {
	for i := range k.List {
		if key := &k.List[i]; key.Kind == kind && key.State != api.KeyRevoked {
			key.move(api.KeyRevoked)
			key.Secret = nil
		}
	}
	key, err := k.Stage(kind)
	if err == nil {
		key.move(api.KeyActive)
	}
	return err
}
