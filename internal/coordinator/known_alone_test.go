//go:build known

package coordinator

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/cluster/catalog"
)

func TestKnownACoordinatorThatWasPausedNamesAVerifierInACountryThatIsLeftOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		abroad := r.colorado.Verifiers[0].Verifier
		r.putAbroad(abroad)
		isNamed := func() bool {
			issued, err := r.ask()
			return err == nil && slices.ContainsFunc(issued.Verifiers, func(v api.Target) bool { return v.ID == abroad })
		}
		r.missChange(func(tx *catalog.Tx) {
			tenant, _ := catalog.Tenants.Read(tx, northline)
			tenant.Countries = []string{"US"}
			catalog.Tenants.Put(tx, northline, tenant)
		})
		onWaking := isNamed()
		_, err := r.Catalog.Sync(t.Context())
		require.NoError(t, err)
		require.False(t, isNamed())
		knowntest.Fails(t, "paused-machine-keeps-its-lease", func(t require.TestingT) { require.False(t, onWaking) })
	})
}

func TestKnownACoordinatorThatIsAloneIssuesChallengesThatCannotConfirm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.enrolCoordinators("c1", "c2")
		r.lose(2)
		_, err := r.ask()
		knowntest.Fails(t, "own-link-spends-challenges", func(t require.TestingT) { require.Equal(t, api.CodeUnavailable, codeOf(err)) })
	})
}
