package identity

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"time"
)

const (
	authorityLife = 20 * 365 * 24 * time.Hour

	// CertificateLife is how long a node's certificate is good for.
	CertificateLife = 365 * 24 * time.Hour

	// Backdate is how far apart the clocks of two nodes may always be.
	Backdate = 7 * 24 * time.Hour

	// earlyStart begins a certificate's validity before its issue. A clock that is ahead by less
	// than a certificate's life then issues none that is refused once the clock is set right.
	// The whole validity stays under the 825 days that Apple's clients allow.
	earlyStart = CertificateLife + Backdate
)

// An Authority issues the certificates of one cluster's nodes.
type Authority struct {
	Certificate *x509.Certificate
	key         *ecdsa.PrivateKey
}

// NewAuthority makes an authority with a fresh key.
func NewAuthority() (*Authority, error) {
	key, err := NewKey()
	if err != nil {
		return nil, err
	}
	now := time.Now()
	template := &x509.Certificate{
		// Two authorities are trusted together during a rotation, and some
		// TLS libraries tell them apart by name alone.
		Subject:               pkix.Name{CommonName: "regioncheck authority " + rand.Text()[:8]},
		NotBefore:             now.Add(-earlyStart),
		NotAfter:              now.Add(authorityLife),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	cert, err := sign(template, template, &key.PublicKey, key)
	if err != nil {
		return nil, err
	}
	return &Authority{Certificate: cert, key: key}, nil
}

// ParseAuthority reads what Encode wrote.
func ParseAuthority(encoded []byte) (*Authority, error) {
	cert, key, err := parsePair(encoded)
	if err != nil {
		return nil, err
	}
	if !cert.IsCA {
		return nil, errors.New("the certificate is not an authority's")
	}
	return &Authority{Certificate: cert, key: key}, nil
}

// Encode returns the certificate and the private key as PEM.
func (a *Authority) Encode() ([]byte, error) { return encodePair(a.Certificate, a.key) }

// Issue certifies that key belongs to the named node. Browsers and other
// clients from outside the cluster accept the certificate for hosts only.
func (a *Authority) Issue(role Role, name string, hosts []string, key *ecdsa.PublicKey) (*x509.Certificate, error) {
	if _, err := ParseRole(string(role)); err != nil {
		return nil, err
	}
	now := time.Now()
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name, OrganizationalUnit: []string{string(role)}},
		NotBefore:   now.Add(-earlyStart),
		NotAfter:    now.Add(CertificateLife),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		// Without any DNS name, curl would take the node's name for a host's.
		DNSNames: []string{role.serverName()},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return sign(template, a.Certificate, key, a.key)
}

// NewIdentity makes a key and issues a certificate for it in one step.
func (a *Authority) NewIdentity(role Role, name string, hosts []string) (*Identity, error) {
	key, err := NewKey()
	if err != nil {
		return nil, err
	}
	cert, err := a.Issue(role, name, hosts, &key.PublicKey)
	if err != nil {
		return nil, err
	}
	return New(cert, key, []*x509.Certificate{a.Certificate})
}

func sign(template, parent *x509.Certificate, key *ecdsa.PublicKey, signer *ecdsa.PrivateKey) (*x509.Certificate, error) {
	der, err := x509.CreateCertificate(rand.Reader, template, parent, key, signer)
	if err != nil {
		return nil, fmt.Errorf("sign a certificate: %w", err)
	}
	return x509.ParseCertificate(der)
}
