package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/node"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
)

// stolenRegistry is that of the thief of c1.
func (c *cluster) stolenRegistry() *enrol.Registry {
	_, stolen := c.credentialsOf("c1")
	return &enrol.Registry{Catalog: catalog.New(c.replicas()), Name: "c1", Decrypt: func(e *keyring.Encrypted) (*keyring.Keys, error) {
		return e.Decrypt("c1", stolen.Secrets)
	}}
}

// forge does what the thief of c1 can: it makes credentials in a node's name, and writes them into that node's entry.
func (c *cluster) forge(name string) (dir string) {
	_, state := c.credentialsOf(name)
	key, err := identity.NewKey()
	require.NoError(c.t, err)
	dir = filepath.Join(c.t.TempDir(), name)
	registry := c.stolenRegistry()
	require.NoError(c.t, registry.Catalog.Update(c.t.Context(), func(tx *catalog.Tx) error {
		keys, err := registry.Keys(tx.Snapshot())
		require.NoError(c.t, err)
		cert, err := enrol.Issue(keys, state.Spec, &key.PublicKey)
		require.NoError(c.t, err)
		entry, err := enrol.Read(tx, name)
		require.NoError(c.t, err)
		enrol.Nodes.Put(tx, name, enrol.NewNode(entry.Spec, entry.PublicKey, cert, keys))
		return credentials.Create(dir, state, cert, key)
	}))
	return dir
}

func TestTheRunbookForATheftDoesNotEndWhileAThiefHasANodesName(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 5)
		own := func() string {
			args := []string{"nodes", "fingerprint"}
			for _, name := range []string{"l1", "c1", "v1", "v2", "v3", "v4", "v5"} {
				args = append(args, c.Credentials(name))
			}
			return c.file(c.must(args...))
		}
		rotate := func() (old string) {
			old = c.activeKey(api.KeyAuthority)
			c.must("keys", "stage", "authority")
			require.NoError(t, os.WriteFile(c.CAFile, []byte(c.must("keys", "ca")), 0o600))
			c.must("keys", "rotate", "authority")
			return old
		}
		c.stop("v5")
		c.runWith("v5", node.Config{Credentials: c.forge("v5")})

		c.must("keys", "revoke", rotate())
		c.refused(3, "another machine may have the name of v5:", "nodes", "verify", own())

		c.stop("v5")
		c.join("v5", c.must("nodes", "replace", "v5"))
		old := rotate()
		time.Sleep(10 * time.Second)
		c.refused(3, "a retired authority is still trusted", "nodes", "verify", own())
		c.must("keys", "revoke", old)
		c.must("nodes", "verify", own())
	})
}

func TestNodesVerifyFindsAKeyThatAThiefHasPutInANodesName(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 2, 5)
		args := []string{"nodes", "fingerprint"}
		for _, name := range []string{"l1", "c1", "c2", "v1", "v2", "v3", "v4", "v5"} {
			args = append(args, c.Credentials(name))
		}
		own := c.file(c.must(args...))
		c.must("nodes", "verify", own)

		c.stop("c2") // One that runs would stop by itself.
		registry, secret := c.stolenRegistry(), credentials.NewSecret()
		require.NoError(t, registry.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
			verifier, _ := catalog.Verifiers.Read(tx, "v5")
			listing, _ := catalog.Listings.Read(tx, verifier.Listing)
			listing.Key = credentials.ReportSigner(secret).Public().String()
			verifier.Listing = catalog.PutListing(tx, listing.Listing, tx.Now())
			catalog.Verifiers.Put(tx, "v5", verifier)
			return registry.ChangeKeys(tx, func(keys *keyring.Keys) (err error) {
				keys.Readers["c2"], err = keyring.ReaderKey(secret)
				return err
			})
		}))
		c.refused(3, "another machine may have the name of c2, v5:", "nodes", "verify", own, "--url", c.URLs[0])
	})
}
