package node_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/pki/sig"
)

// clientOf returns the tenant's client of only that coordinator.
func (c *cluster) clientOf(coordinator int) *client.Client {
	all := c.URLs
	defer func() { c.URLs = all }()
	c.URLs = all[coordinator-1 : coordinator]
	return c.client(c.tenantKey)
}

// measureAt answers a challenge of that coordinator's.
func (c *cluster) measureAt(coordinator int) api.Submission {
	defer c.shared.Store(c.shared.Swap(c.clientOf(coordinator)))
	submission, err := c.measure(c.t.Context())
	require.NoError(c.t, err)
	return submission
}

// asker returns a function that asks only that coordinator for a challenge.
func (c *cluster) asker(coordinator int) func() error {
	service := c.clientOf(coordinator)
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
		"the signing key": func(c *cluster) []string {
			return []string{"keys", "rotate", "signing", "--audit-key", c.AuditKeyFile, "--force"}
		},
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

// What a paused coordinator issues when it wakes cannot be told from what it issued just before it was cut off.
func TestALeaseThatWasWaitedOutGivesNoVerdictOnOldTerms(t *testing.T) {
	t.Parallel()
	const square = `{"type":"Feature","properties":{"name":"square"},"geometry":{"type":"Polygon","coordinates":[[[0,0],[20,0],[20,20],[0,20],[0,0]]]}}`
	for name, line := range map[string]string{
		"a border":       "region upload wide SQUARE",
		"zones":          "region zones upload wide SQUARE",
		"re-checks":      "region recheck wide --max-seconds 20",
		"a tenant":       "tenants set " + tenant + " --fresh-seconds 60",
		"its key":        "api-keys revoke OWN",
		"spared: a key":  "api-keys revoke OTHER",
		"spared: border": "region upload square SQUARE",
	} {
		simtest.Run(t, name, func(t *testing.T) {
			c := start(t, 1, 2, 5)
			newKey := func() api.APIKey {
				return decoded[api.APIKey](c, "api-keys", "create", "--tenant", tenant, "--scope", "check")
			}
			key, other := newKey(), newKey()
			c.tenantKey = key.Secret
			time.Sleep(10 * time.Second)
			first := c.clientOf(1)
			own, stale, finished := c.measureAt(1), c.measureAt(2), c.measureAt(2)
			_, err := first.Submit(t.Context(), finished)
			require.NoError(t, err)

			c.cutBetween("c2", "l1", "c1")
			defer simtest.Current().Shape(nil)
			change := strings.NewReplacer("SQUARE", c.file(square), "OWN", key.ID, "OTHER", other.ID).Replace(line)
			c.must(append(strings.Fields(change), "--url", c.URLs[0])...)
			if _, err = first.Submit(t.Context(), stale); strings.HasPrefix(name, "spared") {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "had missed a change")
			}
			_, err = first.Submit(t.Context(), own)
			require.NoError(t, err, "the others' challenges are kept")
			_, err = first.Submit(t.Context(), finished)
			require.NoError(t, err, "and so is a verdict")
		})
	}
}

func TestACoordinatorWhoseLeaseWasEndedServesOnceItHasTheChange(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 2, 5)
		c.cutBetween("c2", "l1", "c1")
		c.must("tenants", "set", tenant, "--fresh-seconds", "60", "--url", c.URLs[0])
		simtest.Current().Shape(nil)
		time.Sleep(10 * time.Second)
		_, err := c.clientOf(1).Submit(t.Context(), c.measureAt(2))
		require.NoError(t, err)
	})
}

// Nobody waits for it any more, so its lease ends for changes that are yet to be made.
func TestARemovedCoordinatorGetsNoVerdictOnOldTerms(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 2, 5)
		time.Sleep(10 * time.Second)
		stale := c.measureAt(2)
		c.ousted = "c2"
		c.cutBetween("c2", "l1", "c1")
		c.must("coordinators", "remove", "c2", "--force", "--url", c.URLs[0])
		c.must("tenants", "set", tenant, "--fresh-seconds", "60", "--url", c.URLs[0])
		_, err := c.clientOf(1).Submit(t.Context(), stale)
		require.ErrorContains(t, err, "has no verdict")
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
