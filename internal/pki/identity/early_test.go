package identity_test

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
)

func TestACertificateFromAClockAYearAheadIsGoodOnceItIsSetRight(t *testing.T) {
	id := identitytest.New(t).Issue(identity.Coordinator, "c1")
	roots := x509.NewCertPool()
	roots.AddCert(id.Trusted()[0])
	_, err := id.Certificate().Verify(x509.VerifyOptions{Roots: roots, CurrentTime: time.Now().Add(-identity.CertificateLife)})
	require.NoError(t, err)
}
