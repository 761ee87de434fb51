//go:build known

package enrol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/pki/keyring"
)

func TestKnownARevokedAuthorityIsTrustedAfterARestore(t *testing.T) {
	withOffice(t, func(t *testing.T, o office) {
		t.Helper()
		revoked, _ := o.loseRevocation(api.KeyAuthority, func(*keyring.Keys) error { return nil })
		left := o.redo()
		trusted := o.keys().TrustedIDs()
		knowntest.Fails(t, "revoked-authority-returns", func(t require.TestingT) { require.NotContains(t, trusted, revoked, left) })
	})
}
