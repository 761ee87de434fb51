package identity

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"regioncheck/internal/base/codec"
)

// ErrLaterAuthority is Open's error for a certificate that is newer than this node's own, and from an authority that it does not know.
// Nothing vouches for that date.
var ErrLaterAuthority = errors.New("it is signed under an authority that came after this node's")

// digest keeps what is signed for one purpose from passing for another, or for part of a TLS handshake.
func digest(purpose string, message []byte) []byte {
	sum := sha256.Sum256(append(codec.AppendBytes([]byte("regioncheck signed message v1"), purpose), message...))
	return sum[:]
}

// Sign returns the message with this node's certificate and signature, so that other nodes can carry it.
func (id *Identity) Sign(purpose string, message []byte) ([]byte, error) {
	c := id.current.Load()
	signature, err := ecdsa.SignASN1(rand.Reader, c.key, digest(purpose, message))
	return append(codec.AppendBytes(codec.AppendBytes(nil, c.cert.Raw), signature), message...), err
}

// Open returns the message and its signer, if a node of this cluster signed it for that purpose
// and is not revoked. The certificate may have expired since.
func (id *Identity) Open(purpose string, signed []byte) ([]byte, Peer, error) {
	message, signer, err := Signers{Authorities: id.Trusted(), Revoked: id.isRevoked}.Open(purpose, signed)
	if unknown, ok := errors.AsType[x509.UnknownAuthorityError](err); ok && unknown.Cert.NotAfter.After(id.Certificate().NotAfter) {
		err = ErrLaterAuthority
	}
	return message, signer, err
}

// Signers are the nodes whose signatures count.
type Signers struct {
	Authorities []*x509.Certificate
	// Since leaves out the certificates that had expired by then. The revocations of those are forgotten.
	Since   time.Time
	Revoked func(fingerprint string) bool
}

// Signers returns the nodes that this one could have met with its present certificate, and has not heard to be revoked.
func (id *Identity) Signers() Signers {
	return Signers{Authorities: id.Trusted(), Since: id.Issued(), Revoked: id.isRevoked}
}

// Open returns the message and its signer, if one of them signed it for that purpose.
func (s Signers) Open(purpose string, signed []byte) ([]byte, Peer, error) {
	der, signature, message := splitSigned(signed)
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, Peer{}, err
	}
	roots := x509.NewCertPool()
	for _, authority := range s.Authorities {
		roots.AddCert(authority)
	}
	if _, err := cert.Verify(x509.VerifyOptions{Roots: roots, CurrentTime: cert.NotAfter}); err != nil {
		return nil, Peer{}, err
	}
	if key, ok := cert.PublicKey.(*ecdsa.PublicKey); !ok || !ecdsa.VerifyASN1(key, digest(purpose, message), signature) {
		return nil, Peer{}, errors.New("the signature is wrong")
	}
	signer, err := peerFrom(cert)
	switch {
	case err != nil:
	case s.Revoked(signer.Fingerprint):
		err = fmt.Errorf("the certificate of %s %s is revoked", signer.Role, signer.Name)
	case cert.NotAfter.Before(s.Since):
		err = fmt.Errorf("the certificate of %s %s had expired", signer.Role, signer.Name)
	}
	return message, signer, err
}

// Unverified returns what a signed message claims.
func Unverified(signed []byte) []byte {
	_, _, message := splitSigned(signed)
	return message
}

func splitSigned(signed []byte) (certificate, signature, message []byte) {
	r := codec.NewReader(signed)
	return r.Bytes(), r.Bytes(), r.Rest()
}
