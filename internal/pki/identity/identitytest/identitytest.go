// Package identitytest issues identities for tests.
package identitytest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
	"regioncheck/internal/pki/identity"
)

// An Authority issues identities that trust one another.
type Authority struct {
	// Version is the cluster version that new identities have heard of.
	Version version.Cluster

	tb        testing.TB
	authority *identity.Authority
}

// New returns a fresh authority.
func New(tb testing.TB) *Authority {
	tb.Helper()
	authority, err := identity.NewAuthority()
	require.NoError(tb, err)
	return &Authority{Version: version.Newest, tb: tb, authority: authority}
}

// Issue returns an identity whose certificate is also good for localhost.
func (a *Authority) Issue(role identity.Role, name string) *identity.Identity {
	a.tb.Helper()
	id, err := a.authority.NewIdentity(role, name, []string{"localhost", "127.0.0.1", "::1"})
	require.NoError(a.tb, err)
	id.Version.Hear(a.Version)
	return id
}
