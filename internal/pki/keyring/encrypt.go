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

var (
	kem     = hpke.DHKEM(ecdh.X25519())
	purpose = []byte("regioncheck keyring v1")
)

// Encrypted is the keyring in the catalog: one HPKE ciphertext for each coordinator,
// and one for the recovery key. Each is a few kilobytes, so a shared data key would save little.
type Encrypted struct {
	Copies map[string][]byte `json:"copies"`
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
		if out.Copies[name], err = seal(public, plain); err != nil {
			return nil, fmt.Errorf("encrypt the keyring for %s: %w", name, err)
		}
	}
	return out, nil
}

func seal(public, plain []byte) ([]byte, error) {
	key, err := kem.NewPublicKey(public)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES256GCM(), purpose, plain)
}

// Decrypt opens the named coordinator's copy with whichever secret fits.
func (e *Encrypted) Decrypt(name string, secrets [][]byte) (*Keys, error) {
	for _, secret := range secrets {
		key, err := kem.DeriveKeyPair(secret)
		if err != nil {
			return nil, fmt.Errorf("read the coordinator's secret: %w", err)
		}
		if plain, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.AES256GCM(), purpose, e.Copies[name]); err == nil {
			keys := new(Keys)
			return keys, json.Unmarshal(plain, keys)
		}
	}
	return nil, ErrNotAReader
}
