package mobile

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/x509"
	"errors"
	"io"
)

// Signer signs with the subject's key. One Measure calls it for one signature at a time, from any thread.
// The time that it takes counts as distance: 1 ms is 100 km.
type Signer interface {
	// Sign takes the whole message, and not its digest. For P-256 it returns ECDSA with SHA-256, in ASN.1 DER:
	// SHA256withECDSA on Android, and ecdsaSignatureMessageX962SHA256 on iOS. For Ed25519 it returns 64 bytes.
	Sign(message []byte) ([]byte, error)
}

// appKey makes a crypto.MessageSigner of a Signer.
type appKey struct {
	public crypto.PublicKey
	signer Signer
}

func (k appKey) Public() crypto.PublicKey { return k.public }

func (k appKey) SignMessage(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	return k.signer.Sign(bytes.Clone(message)) // The app gets no part of the prover's own memory.
}

func (appKey) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	return nil, errors.New("an app's key signs messages, and not digests")
}

func parsePublicKey(encoded []byte) (crypto.PublicKey, error) {
	const uncompressed = 4
	if len(encoded) > 0 && encoded[0] == uncompressed {
		return ecdsa.ParseUncompressedPublicKey(elliptic.P256(), encoded)
	}
	return x509.ParsePKIXPublicKey(bytes.Clone(encoded)) // A binding lends its bytes only for the call.
}
