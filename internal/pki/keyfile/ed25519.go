package keyfile

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
)

// ReadEd25519 reads a private key saved as PKCS #8 in PEM, which is also what OpenSSL writes.
func ReadEd25519(path string) (ed25519.PrivateKey, error) {
	content, err := Read(path)
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(content); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(ed25519.PrivateKey); ok {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s holds no Ed25519 private key as unencrypted PKCS #8 in PEM", path)
}

// WriteEd25519 saves a key for ReadEd25519.
func WriteEd25519(path string, key ed25519.PrivateKey) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return Write(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}))
}

// EnsureEd25519 reads the key at path, after making one if there is no such file.
func EnsureEd25519(path string) (ed25519.PrivateKey, error) {
	key, err := ReadEd25519(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	if _, key, err = ed25519.GenerateKey(nil); err != nil {
		return nil, err
	}
	return key, WriteEd25519(path, key)
}
