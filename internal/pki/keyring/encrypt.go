package keyring

import (
	"crypto/ecdh"
	"crypto/hpke"
	"errors"
	"fmt"
	"maps"

	"github.com/go-json-experiment/json"
)

// ErrNotAReader means that none of a coordinator's secrets opens the keyring.
var ErrNotAReader = errors.New("the keyring is not encrypted for this coordinator: it was revoked, or belongs to another cluster")

var errNoSecretFits = errors.New("it is encrypted to another key")

var kem = hpke.DHKEM(ecdh.X25519())

const keyringPurpose = "regioncheck keyring v1"

// Encrypted is the keyring in the catalog: one HPKE ciphertext for each coordinator,
// and one for the recovery key. Each is a few kilobytes, so a shared data key would save little.
type Encrypted struct {
	Copies map[string][]byte `json:"copies"`
	// BackupKey is the public half of Keys.BackupSecret. 0.5.1 writes none.
	BackupKey []byte `json:"backup_key,omitzero"`
}

// ReaderKey returns the public half of a coordinator's secret, which goes in
// Keys.Readers. Any 32 random bytes are a secret.
func ReaderKey(secret []byte) ([]byte, error) {
	key, err := kem.DeriveKeyPair(secret)
	if err != nil {
		return nil, err
	}
	return key.PublicKey().Bytes(), nil
}

// Encrypt returns the keyring for storing.
func (k *Keys) Encrypt() (*Encrypted, error) {
	plain, err := json.Marshal(k)
	if err != nil {
		return nil, err
	}
	readers := maps.Clone(k.Readers)
	if k.Recovery != nil {
		readers[recoveryReader] = k.Recovery.Reader
	}
	out := &Encrypted{Copies: map[string][]byte{}}
	for name, public := range readers {
		if out.Copies[name], err = Seal(public, keyringPurpose, plain); err != nil {
			return nil, fmt.Errorf("encrypt the keyring for %s: %w", name, err)
		}
	}
	if secret := k.BackupSecret(); secret != nil {
		out.BackupKey, err = ReaderKey(secret)
	}
	return out, err
}

// Seal encrypts to a ReaderKey, for one purpose.
func Seal(public []byte, purpose string, plain []byte) ([]byte, error) {
	key, err := kem.NewPublicKey(public)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(purpose), plain)
}

// Open decrypts what Seal made, with whichever secret fits.
func Open(secrets [][]byte, purpose string, sealed []byte) ([]byte, error) {
	for _, secret := range secrets {
		key, err := kem.DeriveKeyPair(secret)
		if err != nil {
			return nil, fmt.Errorf("read a secret: %w", err)
		}
		if plain, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(purpose), sealed); err == nil {
			return plain, nil
		}
	}
	return nil, errNoSecretFits
}

// Decrypt opens the named coordinator's copy with whichever secret fits.
func (e *Encrypted) Decrypt(name string, secrets [][]byte) (*Keys, error) {
	plain, err := Open(secrets, keyringPurpose, e.Copies[name])
	if errors.Is(err, errNoSecretFits) {
		return nil, ErrNotAReader
	} else if err != nil {
		return nil, err
	}
	keys := new(Keys)
	return keys, json.Unmarshal(plain, keys)
}
