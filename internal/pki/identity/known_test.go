//go:build known

package identity

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
)

func TestKnownAnExpiredCertificateWorksUntilTheFirstCheckIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id := newReplica(t)
		time.Sleep(CertificateLife + time.Hour)
		id.KnowDate(id.Issued())
		err := meetItself(id)
		knowntest.Fails(t, "expired-stays-connected", func(t require.TestingT) { require.Error(t, err) })
	})
}
