package node_test

import (
	"crypto/ed25519"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/pki/sig"
	"regioncheck/prover"
)

func TestAnErasedVerdictIsNoOriginOfTravel(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 5)
		after := func(previous *api.Verdict) *api.Verdict {
			return decoded[*api.Verdict](c, "check", "wide", "--api-key", c.tenantKey, "--subject", previous.Subject, "--near-km", "100", "--previous", previous.Token)
		}
		_, first := c.confirm()
		require.NotNil(t, after(first).Travel)

		c.must("audit", "erase", "--yes", "--subject", first.Subject, "--tenant", tenant)
		later := after(first)
		require.Nil(t, later.Travel)
		require.NotNil(t, after(later).Travel)
	})
}

// measureAfter makes all of a check but its submission.
func (c *cluster) measureAfter(previous *api.Verdict) api.Submission {
	_, key, _ := ed25519.GenerateKey(nil)
	challenge, err := c.shared.Load().Challenge(c.t.Context(), api.Ask{
		Region: "wide", Subject: previous.Subject, SubjectKey: sig.NewSigner(key).Public().String(), NearKm: new(100.0), Previous: previous.Token,
	})
	require.NoError(c.t, err)
	reports, err := prover.Measure(c.t.Context(), challenge, key)
	require.NoError(c.t, err)
	return api.Submission{Token: challenge.Token, Reports: reports}
}

func TestACheckThatIsOpenDuringAnErasureSavesNoErasedPlace(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 5)
		_, erased := c.confirm()
		_, other := c.confirm()
		ofErased, ofOther := c.measureAfter(erased), c.measureAfter(other)

		c.must("audit", "erase", "--yes", "--subject", erased.Subject, "--tenant", tenant)
		_, err := c.shared.Load().Submit(t.Context(), ofErased)
		require.ErrorContains(t, err, "its previous verdict was erased")
		verdict, err := c.shared.Load().Submit(t.Context(), ofOther)
		require.NoError(t, err)
		require.NotNil(t, verdict.Travel)
	})
}

func TestAnErasedVerdictIsNoOriginOfTravelAfterARestore(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 5)
		erase := func(v *api.Verdict) { c.must("audit", "erase", "--yes", "--subject", v.Subject, "--tenant", tenant) }
		_, erasedBefore := c.confirm()
		_, kept := c.confirm()
		c.must("backup", c.tape(), "--credentials", c.Credentials("l1"))
		_, lost := c.confirm()
		erase(erasedBefore)

		c.restartRestoredWithout()
		erase(lost)

		travelFrom := func(previous *api.Verdict) *api.Travel {
			verdict, err := c.shared.Load().Submit(t.Context(), c.measureAfter(previous))
			require.NoError(t, err)
			return verdict.Travel
		}
		assert.Nil(t, travelFrom(erasedBefore), "the restore lost the erasure")
		assert.Nil(t, travelFrom(lost), "the restore lost the verdict")
		assert.NotNil(t, travelFrom(kept))
	})
}

// restartRestoredWithout takes a cluster of one replica, one coordinator and five verifiers through restoreWithout.
func (c *cluster) restartRestoredWithout(lists ...string) {
	c.stopAll()
	require.NoError(c.t, os.RemoveAll(c.data("l1")))
	c.restoreWithout(lists...)
	for _, name := range []string{"l1", "c1", "v1", "v2", "v3", "v4", "v5"} {
		c.run(name)
	}
	time.Sleep(time.Minute)
}
