package node_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/pki/sig"
)

// asker returns a function that asks only that coordinator for a challenge.
func (c *cluster) asker(coordinator int) func() error {
	all := c.URLs
	c.URLs = all[coordinator-1 : coordinator]
	service := c.client(c.tenantKey)
	c.URLs = all
	return func() error {
		_, key, _ := ed25519.GenerateKey(nil)
		_, err := service.Challenge(c.t.Context(), api.Ask{Region: "wide", Subject: rand.Text(), SubjectKey: sig.NewSigner(key).Public().String()})
		return err
	}
}

// cutBetween cuts the links between one node and some others.
func (c *cluster) cutBetween(name string, others ...string) {
	ip, apart := c.ip(name), []netip.Addr{}
	for _, other := range others {
		apart = append(apart, c.ip(other))
	}
	simtest.Current().Shape(func(from, to netip.Addr) simtest.Link {
		if from == ip && slices.Contains(apart, to) || to == ip && slices.Contains(apart, from) {
			return simtest.Link{Loss: 1}
		}
		return simtest.Link{}
	})
}

func TestOnceAChangeIsAnsweredNoCoordinatorIssuesAChallengeWithoutIt(t *testing.T) {
	t.Parallel()
	const square = `{"type":"Feature","properties":{"name":"square"},"geometry":{"type":"Polygon","coordinates":[[[0,0],[20,0],[20,20],[0,20],[0,0]]]}}`
	for name, change := range map[string]func(c *cluster) []string{
		"a border":   func(c *cluster) []string { return []string{"region", "upload", "wide", c.file(square)} },
		"zones":      func(c *cluster) []string { return []string{"region", "zones", "upload", "wide", c.file(square)} },
		"re-checks":  func(*cluster) []string { return []string{"region", "recheck", "wide", "--max-seconds", "20"} },
		"a tenant":   func(*cluster) []string { return []string{"tenants", "set", tenant, "--fresh-seconds", "60"} },
		"a verifier": func(*cluster) []string { return []string{"verifiers", "retire", "v1", "--force"} },
	} {
		simtest.Run(t, name, func(t *testing.T) {
			c := start(t, 1, 2, 6)
			ask := c.asker(2)
			time.Sleep(10 * time.Second) // so that the set-up's changes hold up nothing
			require.NoError(t, ask())
			c.cutBetween("c2", "l1")
			c.must(append(change(c), "--url", c.URLs[0])...)
			require.ErrorContains(t, ask(), "cannot reach the ledger")
			simtest.Current().Shape(nil)
		})
	}
}

func TestARemovedCoordinatorIssuesNoChallengeOnceThatIsAnswered(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 2, 5)
		ask := c.asker(2)
		time.Sleep(10 * time.Second)
		require.NoError(t, ask())
		c.ousted = "c2"
		c.cutBetween("c2", "l1", "c1")
		c.must("coordinators", "remove", "c2", "--force", "--url", c.URLs[0])
		require.ErrorContains(t, ask(), "cannot reach the ledger")
	})
}

func TestAChangeWaitsOutALeaseOnlyIfItMust(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 2, 5)
		took := func(args ...string) time.Duration {
			began := time.Now()
			c.must(append(args, "--url", c.URLs[0])...)
			return time.Since(began)
		}
		require.Less(t, took("tenants", "set", tenant, "--fresh-seconds", "60"), time.Second, "every coordinator answers")
		c.stop("c2")
		require.Less(t, took("tenants", "add", "eastline"), time.Second, "it restricts nothing")
		require.InDelta(t, 5.5, took("tenants", "set", tenant, "--fresh-seconds", "30").Seconds(), 0.5)
	})
}

func TestOnceARevocationIsAnsweredNoCoordinatorTakesTheAPIKey(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 2, 5)
		key := decoded[api.APIKey](c, "api-keys", "create", "--tenant", tenant, "--scope", "check")
		c.tenantKey = key.Secret
		ask := c.asker(2)
		time.Sleep(10 * time.Second)
		require.NoError(t, ask())
		c.cutBetween("c2", "l1")
		c.must("api-keys", "revoke", key.ID, "--url", c.URLs[0])
		require.ErrorContains(t, ask(), "cannot reach the ledger")
		simtest.Current().Shape(nil)
	})
}
