//go:build known

package node_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/protocol/signed"
	"regioncheck/internal/worker/removal"
)

func TestKnownARestoreWithNoListUndoesErasuresAndRevocations(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 5)
		_, verdict := c.confirm()
		key := decoded[api.APIKey](c, "api-keys", "create", "--tenant", tenant, "--scope", "audit")
		c.must("backup", c.tape(), "--credentials", c.Credentials("l1"))
		c.doing("audit erase --yes --subject " + verdict.Subject + ofTenant)()
		c.must("api-keys", "revoke", key.ID)
		c.restartRestoredWithout("l1", "c1")

		log := c.must("audit", "--json", "--tenant", tenant)
		knowntest.Fails(t, "no-list-survives", func(t require.TestingT) { require.NotContains(t, log, verdict.Subject) })
		code, _, _ := c.command("audit", "--api-key", key.Secret)
		knowntest.Fails(t, "no-list-survives", func(t require.TestingT) { require.NotZero(t, code) })
	})
}

func TestKnownAfterARestoreAFeedHasOtherRegionsErasures(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 5)
		_, verdict := c.confirm()
		c.must("region", "upload", "other", c.file(`{"type":"Polygon","coordinates":[[[0,0],[20,0],[20,20],[0,20],[0,0]]]}`))
		key := c.must("api-keys", "create", "--tenant", tenant, "--scope", "feed", "--region", "other")
		c.must("backup", c.tape(), "--credentials", c.Credentials("l1"))
		c.restartRestoredWithout()
		c.doing("audit erase --yes --subject " + verdict.Subject + ofTenant)()

		page, err := c.client(key).Feed(t.Context(), api.FeedQuery{})
		require.NoError(t, err)
		knowntest.Fails(t, "feed-other-regions-erasures", func(t require.TestingT) { require.Empty(t, page.Erasures) })
	})
}

func TestKnownAnErasedNameCanBeGuessed(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 5)
		_, verdict := c.confirm()
		c.doing("audit erase --yes --subject " + verdict.Subject + ofTenant)()
		time.Sleep(time.Minute)

		upTo, err := removal.ErasedUpTo(t.Context(), catalog.New(c.replicas()), tenant)
		require.NoError(t, err)
		knowntest.Fails(t, "traces-outlive-erasure", func(t require.TestingT) { require.Equal(t, upTo("never checked"), upTo(verdict.Subject)) })
	})
}

func TestKnownAHoldsLabelOutlivesTheErasure(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 5)
		hold := decoded[api.Hold](c, "audit", "holds", "add", "--subject", "ann", "--label", "Ann's lawsuit", "--tenant", tenant)
		c.must("audit", "holds", "remove", hold.ID, "--tenant", tenant)
		c.doing("audit erase --yes --subject ann" + ofTenant)()

		changes := c.must("audit", "changes", "--json", "--tenant", tenant)
		knowntest.Fails(t, "traces-outlive-erasure", func(t require.TestingT) { require.NotContains(t, changes, "lawsuit") })
	})
}

func TestKnownAnAuditKeyLearnsThatANameWasErased(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 5)
		_, verdict := c.confirm()
		c.doing("audit erase --yes --subject " + verdict.Subject + ofTenant)()
		auditor := c.client(c.must("api-keys", "create", "--tenant", tenant, "--scope", "audit"))
		erasedUpTo := func(subject string) uint64 {
			page, err := auditor.BeginExtract(t.Context(), api.AuditQuery{Subject: subject}, verdict.Seq)
			require.NoError(t, err)
			page, err = auditor.ContinueExtract(t.Context(), page.Manifest, 10)
			require.NoError(t, err)
			manifest, _, err := signed.Peek[api.ManifestClaims](page.Manifest)
			require.NoError(t, err)
			require.True(t, manifest.Complete)
			return manifest.Erased
		}
		unknown, erased := erasedUpTo("never checked"), erasedUpTo(verdict.Subject)
		knowntest.Fails(t, "traces-outlive-erasure", func(t require.TestingT) { require.Equal(t, unknown, erased) })
	})
}

func TestKnownACheckBeforeALateListKeepsAnErasedPlace(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 5)
		_, erased := c.confirm()
		c.must("backup", c.tape(), "--credentials", c.Credentials("l1"))
		c.doing("audit erase --yes --subject " + erased.Subject + ofTenant)()
		late, err := os.ReadFile(c.listOf("l1"))
		require.NoError(t, err)
		c.restartRestoredWithout("l1", "c1")
		next, err := c.shared.Load().Submit(t.Context(), c.measureAfter(erased))
		require.NoError(t, err)

		c.stop("l1")
		require.NoError(t, os.WriteFile(c.listOf("l1"), late, 0o600))
		c.run("l1")
		time.Sleep(time.Minute)
		read := func(v *api.Verdict) *api.Verdict {
			stored, err := c.shared.Load().Verdict(t.Context(), v.Challenge)
			require.NoError(t, err)
			return stored
		}
		require.NotNil(t, read(erased).Redacted)
		travel := read(next).Travel
		knowntest.Fails(t, "erased-place-returns", func(t require.TestingT) { require.Nil(t, travel) })
	})
}
