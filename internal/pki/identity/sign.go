package identity

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"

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
	r := codec.NewReader(signed)
	der, signature, message := r.Bytes(), r.Bytes(), r.Rest()
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, Peer{}, err
	}
	if _, err := cert.Verify(x509.VerifyOptions{Roots: id.current.Load().roots, CurrentTime: cert.NotAfter}); err != nil {
		if errors.As(err, new(x509.UnknownAuthorityError)) && cert.NotAfter.After(id.Certificate().NotAfter) {
			err = ErrLaterAuthority
		}
		return nil, Peer{}, err
	}
	if key, ok := cert.PublicKey.(*ecdsa.PublicKey); !ok || !ecdsa.VerifyASN1(key, digest(purpose, message), signature) {
		return nil, Peer{}, errors.New("the signature is wrong")
	}
	signer, err := peerFrom(cert)
	if err == nil && id.isRevoked(signer.Fingerprint) {
		err = fmt.Errorf("the certificate of %s %s is revoked", signer.Role, signer.Name)
	}
	return message, signer, err
}
