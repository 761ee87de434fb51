// Package identitytest issues identities for tests.
package identitytest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/pki/identity"
)

// An Authority issues identities that trust one another.
type Authority struct {
	tb        testing.TB
	authority *identity.Authority
}

// New returns a fresh authority.
func New(tb testing.TB) *Authority {
	tb.Helper()
	authority, err := identity.NewAuthority()
	require.NoError(tb, err)
	return &Authority{tb: tb, authority: authority}
}

// Issue returns an identity whose certificate is also good for localhost.
func (a *Authority) Issue(role identity.Role, name string) *identity.Identity {
	a.tb.Helper()
	id, err := a.authority.NewIdentity(role, name, []string{"localhost", "127.0.0.1", "::1"})
	require.NoError(a.tb, err)
	return id
}
