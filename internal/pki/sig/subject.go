package sig

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/asn1"
	"encoding/base64"
	"errors"
	"math/big"
	"strings"
)

const p256Prefix = "p256:"

// Errors about a subject's key.
var (
	ErrP256Format = errors.New(`a P-256 key is "p256:" and then its compressed point, of 33 bytes, in unpadded base64url`)
	ErrKeyKind    = errors.New("a subject's key must be an Ed25519 or a P-256 key")
	ErrSignature  = errors.New("a signer must return 64 bytes for Ed25519, or ASN.1 DER for P-256")
)

// Form says how to read the 32 bytes of a subject's key. For P-256 they are the point's x, and the form is the byte that
// SEC 1 puts before it. So packets, reports and records have one layout for all keys.
type Form uint8

// The forms.
const (
	Ed25519  Form = 0
	P256Even Form = 2
	P256Odd  Form = 3
)

// IsP256 reports whether f is either form of a P-256 key.
func (f Form) IsP256() bool { return f == P256Even || f == P256Odd }

// SubjectKey is the public key that verifiers time. It may be a P-256 one, which is what phones' secure hardware holds.
type SubjectKey struct {
	Form  Form
	Bytes PublicKey
}

// ParseSubjectKey reads the form that String writes, and refuses a key that could never pass a check.
func ParseSubjectKey(text string) (SubjectKey, error) {
	encoded, isP256 := strings.CutPrefix(text, p256Prefix)
	if !isP256 {
		key, err := ParsePublicKey(text)
		return SubjectKey{Bytes: key}, err
	}
	point, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || len(point) != 1+len(PublicKey{}) {
		return SubjectKey{}, ErrP256Format
	}
	key := SubjectKey{Form(point[0]), PublicKey(point[1:])}
	// The curve has a point whose x is zero, but a hello with those bytes is a ping.
	if _, err := key.p256(); err != nil || key.Bytes == (PublicKey{}) || key.String() != text {
		return SubjectKey{}, ErrP256Format
	}
	return key, nil
}

// SubjectKeyOf converts a key of the standard library.
func SubjectKeyOf(public crypto.PublicKey) (SubjectKey, error) {
	switch public := public.(type) {
	case ed25519.PublicKey:
		if len(public) == ed25519.PublicKeySize {
			return SubjectKey{Bytes: PublicKey(public)}, nil
		}
	case *ecdsa.PublicKey:
		if point, err := public.Bytes(); err == nil && public.Curve == elliptic.P256() {
			return SubjectKey{P256Even + Form(point[len(point)-1]&1), PublicKey(point[1:])}, nil
		}
	}
	return SubjectKey{}, ErrKeyKind
}

// String returns the key as the API takes it.
func (k SubjectKey) String() string {
	if k.Form == Ed25519 {
		return k.Bytes.String()
	}
	return p256Prefix + base64.RawURLEncoding.EncodeToString(k.compressed())
}

// Checker returns a checker for the key. A P-256 signature is ECDSA's r and then s, of the message's SHA-256.
func (k SubjectKey) Checker() (*Checker, error) {
	if k.Form == Ed25519 {
		return NewChecker(k.Bytes)
	}
	public, err := k.p256()
	if err != nil {
		return nil, err
	}
	return &Checker{key: k.Bytes, p256: public}, nil
}

// SignWith has the holder of the key sign a message, and returns the signature as a Checker takes it.
func (k SubjectKey) SignWith(holder crypto.Signer, message []byte) (signature [Size]byte, _ error) {
	hash := crypto.Hash(0)
	if k.Form.IsP256() {
		hash = crypto.SHA256
	}
	signed, err := crypto.SignMessage(holder, rand.Reader, message, hash)
	switch {
	case err != nil:
		return signature, err
	case k.Form.IsP256():
		return fromDER(signed)
	case len(signed) != Size:
		return signature, ErrSignature
	}
	return [Size]byte(signed), nil
}

func fromDER(der []byte) (signature [Size]byte, _ error) {
	var pair struct{ R, S *big.Int }
	if rest, err := asn1.Unmarshal(der, &pair); err != nil || len(rest) > 0 || max(pair.R.BitLen(), pair.S.BitLen()) > 256 {
		return signature, ErrSignature
	}
	pair.R.FillBytes(signature[:Size/2])
	pair.S.FillBytes(signature[Size/2:])
	return signature, nil
}

func (k SubjectKey) compressed() []byte { return append([]byte{byte(k.Form)}, k.Bytes[:]...) }

func (k SubjectKey) p256() (*ecdsa.PublicKey, error) {
	_, y := elliptic.UnmarshalCompressed(elliptic.P256(), k.compressed())
	if y == nil {
		return nil, ErrP256Format
	}
	const uncompressed = 4
	point := append([]byte{uncompressed}, k.Bytes[:]...)
	return ecdsa.ParseUncompressedPublicKey(elliptic.P256(), append(point, y.FillBytes(make([]byte, len(k.Bytes)))...))
}

// checkP256 takes either s of a signature, since hardware gives either and no signature serves as a name.
func checkP256(key *ecdsa.PublicKey, message []byte, signature [Size]byte) bool {
	digest := sha256.Sum256(message)
	return ecdsa.Verify(key, digest[:], new(big.Int).SetBytes(signature[:Size/2]), new(big.Int).SetBytes(signature[Size/2:]))
}
