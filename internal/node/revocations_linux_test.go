package node_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/node"
	"regioncheck/internal/pki/identity"
)

// A restriction takes a right away. It is given the right before the backup, and returns how to end it and how to see that it has ended.
type restriction func(c *cluster) (end func(), ended func() bool)

func (c *cluster) doing(line string) func() { return func() { c.must(strings.Fields(line)...) } }

func (c *cluster) says(line, text string) func() bool {
	return func() bool {
		_, stdout, stderr := c.settled(strings.Fields(line)...)
		return strings.Contains(stdout+stderr, text)
	}
}

func (c *cluster) omits(line, text string) func() bool {
	return func() bool { return !strings.Contains(c.must(strings.Fields(line)...), text) }
}

// uncertified returns whether the node's present certificate is no longer on record.
func (c *cluster) uncertified(name string) func() bool {
	id, err := identity.Load(c.Credentials(name))
	require.NoError(c.t, err)
	return func() bool {
		snapshot, err := catalog.New(c.replicas()).Sync(c.t.Context())
		require.NoError(c.t, err)
		n, found := enrol.Nodes.Get(snapshot, name)
		return !found || !slices.ContainsFunc(n.Certificates, func(cert enrol.Certificate) bool { return cert.Fingerprint == id.Self().Fingerprint })
	}
}

const ofTenant = " --tenant " + tenant

func (c *cluster) watch(server string) (key string) {
	key = c.must("keygen", filepath.Join(c.t.TempDir(), "key"))
	c.must("fleet", "enrol", c.file("name,country,site,lat,lon,key\n"+server+",wide,Mid,10,10,"+key), "--tenant", tenant)
	return key
}

var restrictions = []struct {
	name string
	make restriction
}{
	{"an API key is revoked", func(c *cluster) (func(), func() bool) {
		key := decoded[api.APIKey](c, "api-keys", "create", "--tenant", tenant, "--scope", "audit")
		return c.doing("api-keys revoke " + key.ID), c.says("audit --api-key "+key.Secret, "revoked")
	}},
	{"a subject is erased", func(c *cluster) (func(), func() bool) {
		_, verdict := c.confirm()
		return c.doing("audit erase --yes --subject " + verdict.Subject + ofTenant), c.omits("audit --json"+ofTenant, verdict.Subject)
	}},
	{"a subject is held", func(c *cluster) (func(), func() bool) {
		return c.doing("audit holds add --subject bob --label lawsuit" + ofTenant), c.says("audit holds list"+ofTenant, "lawsuit")
	}},
	{"a least age is set", func(c *cluster) (func(), func() bool) {
		return c.doing("audit holds least-age 30" + ofTenant), func() bool {
			return decoded[api.Holds](c, "audit", "holds", "list", "--tenant", tenant).LeastAgeDays == 30
		}
	}},
	{"a tenant is closed", func(c *cluster) (func(), func() bool) {
		c.must("tenants", "add", "east")
		key := c.must("api-keys", "create", "--tenant", "east", "--scope", "check")
		return c.doing("tenants close east"), c.says("check wide --api-key "+key, "is closed")
	}},
	{"a server is removed", func(c *cluster) (func(), func() bool) {
		return c.doing("fleet remove gone" + ofTenant), c.omits("fleet status --json"+ofTenant, c.watch("gone"))
	}},
	{"a server's key is replaced", func(c *cluster) (func(), func() bool) {
		return func() { c.watch("web") }, c.omits("fleet status --json"+ofTenant, c.watch("web"))
	}},
	{"a fleet's join token is withdrawn", func(c *cluster) (func(), func() bool) {
		token := decoded[api.FleetToken](c, "fleet", "tokens", "create", "--tenant", tenant)
		return c.doing("fleet tokens revoke " + token.ID + ofTenant), c.omits("fleet tokens list"+ofTenant, token.ID)
	}},
	{"a node's join token is withdrawn", func(c *cluster) (func(), func() bool) {
		c.must("nodes", "replace", "v1", "--force")
		return c.doing("nodes revoke-token v1"), c.omits("nodes tokens", "v1")
	}},
	{"a verifier is revoked", func(c *cluster) (func(), func() bool) {
		c.stop("v3")
		return c.doing("verifiers revoke v3"), c.uncertified("v3")
	}},
	{"a coordinator is removed", func(c *cluster) (func(), func() bool) {
		c.stop("c2")
		return c.doing("coordinators remove c2 --force"), c.omits("nodes list --json", `"c2"`)
	}},
	{"a node is replaced", func(c *cluster) (func(), func() bool) {
		c.stop("v6")
		return func() {
			c.must("join", filepath.Join(c.t.TempDir(), "v6"), "--token-file", c.file(c.must("nodes", "replace", "v6", "--force")))
		}, c.uncertified("v6")
	}},
	{"a node's keys are rotated", func(c *cluster) (func(), func() bool) {
		return c.doing("nodes rotate v8 --force"), c.uncertified("v8")
	}},
	{"a signing key is revoked", func(c *cluster) (func(), func() bool) {
		old := c.activeKey(api.KeySigning)
		return func() {
				c.must("keys", "rotate", "signing", "--force", "--audit-key", c.AuditKeyFile)
				c.must("keys", "revoke", "--force", old)
			}, func() bool {
				return slices.ContainsFunc(strings.Split(c.must("keys", "list"), "\n"), func(line string) bool {
					return strings.Contains(line, old) && strings.Contains(line, "revoked")
				})
			}
	}},
	{"the recovery key is replaced", func(c *cluster) (func(), func() bool) {
		return c.doing("keys recovery " + c.newRecoveryKey()), c.says("api-keys recover --recovery-key "+c.RecoveryKeyFile, "not this cluster's recovery key")
	}},
}

func (c *cluster) newRecoveryKey() string { return filepath.Join(c.Dir, "second.key") }
func (c *cluster) tape() string           { return filepath.Join(c.Dir, "tape") }
func (c *cluster) listOf(name string) string {
	return filepath.Join(c.Credentials(name), store.NoteFile)
}

// restoreWithout restores the ledger once the named nodes have lost their lists.
func (c *cluster) restoreWithout(names ...string) {
	for _, name := range names {
		require.NoError(c.t, os.Remove(c.listOf(name)))
	}
	c.must("restore", c.tape(), "--credentials", c.Credentials("l1"), "--data", c.data("l1"), "--accept-loss", "--without-list", "l1,l2,l3")
}

// recoverWith recovers the cluster, and puts the new credentials in place of the old.
func (c *cluster) recoverWith(flags ...string) {
	made := filepath.Join(c.t.TempDir(), "new")
	c.must(append([]string{"recover", c.tape(), made, "--data", c.data("l1"), "--recovery-key", c.newRecoveryKey(), "--erasures", c.listOf("l1"), "--accept-loss"}, flags...)...)
	c.takeCredentials(made)
}

func (c *cluster) takeCredentials(made string) {
	nodes, err := os.ReadDir(filepath.Join(made, "nodes"))
	require.NoError(c.t, err)
	for _, n := range nodes {
		require.NoError(c.t, os.RemoveAll(c.Credentials(n.Name())))
		require.NoError(c.t, os.Rename(filepath.Join(made, "nodes", n.Name()), c.Credentials(n.Name())))
	}
	c.CAFile = filepath.Join(made, "ca.pem")
}

// Each recovery begins with every node stopped, and the replica's data folder gone.
var recoveries = map[string]struct {
	recover func(*cluster)
	// archived says that the replica still has its bucket afterwards.
	archived bool
}{
	"a restore with the replica's list": {recover: func(c *cluster) { c.restoreWithout("c1") }},
	"a restore with a coordinator's":    {recover: func(c *cluster) { c.restoreWithout("l1") }},
	"a restore with only the archive's": {recover: func(c *cluster) { c.restoreWithout("l1", "c1") }, archived: true},
	"a recovery of the authority":       {recover: func(c *cluster) { c.recoverWith("--keep-authority") }},
	"a recovery under a new authority":  {recover: func(c *cluster) { c.recoverWith() }},
}

func TestNoRecoveryGivesARightBack(t *testing.T) {
	t.Parallel()
	for name, recovery := range recoveries {
		t.Run(name, func(t *testing.T) {
			simtest.Test(t, func(t *testing.T) {
				c := start(t, 1, 2, 8)
				c.URLs = c.URLs[:1]
				replica := node.Config{Credentials: c.Credentials("l1"), Data: c.data("l1"), Bucket: new(packtest.Archive)}
				c.stop("l1")
				c.runWith("l1", replica)
				c.awaitHealth()
				// Each verifier checks in within 3 s. One that the backup does not know to have started is no witness, and only a bare quorum returns.
				time.Sleep(5 * time.Second)

				ends, ended := make([]func(), len(restrictions)), make([]func() bool, len(restrictions))
				for i, r := range restrictions {
					ends[i], ended[i] = r.make(c)
					require.False(t, ended[i](), "before %s", r.name)
				}
				c.must("backup", c.tape(), "--credentials", c.Credentials("l1"))
				for _, end := range ends {
					end()
				}

				c.stopAll()
				require.NoError(t, os.RemoveAll(c.data("l1")))
				recovery.recover(c)
				if !recovery.archived {
					replica.Bucket = nil
				}
				c.runWith("l1", replica)
				for _, name := range []string{"c1", "v1", "v2", "v4", "v5", "v7"} {
					c.run(name)
				}
				c.await("nodes", "list")
				time.Sleep(5 * time.Second)
				for i, r := range restrictions {
					assert.True(t, ended[i](), r.name)
				}
			})
		})
	}
}

func TestACutOffConsoleTakesNoRevokedAPIKey(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 2, 5)
		key := decoded[api.APIKey](c, "api-keys", "create", "--scope", "monitor")
		time.Sleep(10 * time.Second)
		c.cutBetween("c1", "l1")
		c.must("api-keys", "revoke", key.ID, "--url", c.URLs[1])

		c.URLs = c.URLs[:1]
		err := c.client(key.Secret).Do(t.Context(), http.MethodGet, "/v1/console/key", nil, nil)
		simtest.Current().Shape(nil)
		require.Error(t, err)
	})
}
