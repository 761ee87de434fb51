package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/keyring"
)

func (c *cluster) replicas() *ledger.Client {
	id, state, err := credentials.Load(c.Credentials("c1"))
	require.NoError(c.t, err)
	id.SourceIP = c.ip("c1")
	replicas := ledger.NewClient(id, []string{state.Cluster.Replicas["l1"]})
	c.t.Cleanup(replicas.Close)
	return replicas
}

// loseArchive makes the ledger one that has an archive, which none of its replicas can reach.
func (c *cluster) loseArchive() {
	txn, err := store.ArchiveRecord{Used: true, Address: "out of reach"}.Txn(0)
	require.NoError(c.t, err)
	_, err = c.replicas().Txn(c.t.Context(), txn)
	require.NoError(c.t, err)
}

func TestNothingThatTakesARightAwaySucceedsWithoutTheArchive(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		const unarchived = "the archive does not have"
		c := start(t, 1, 1, 8)
		newKey := func() string { return c.must("keygen", filepath.Join(t.TempDir(), "key")) }
		servers := func() string { return c.file("name,country,site,lat,lon,key\nweb,wide,Mid,10,10," + newKey()) }
		c.loseArchive()

		// A cluster can still be added to.
		leaked := decoded[api.APIKey](c, "api-keys", "create", "--tenant", tenant, "--scope", "audit")
		c.must("tenants", "add", "east")
		c.must("fleet", "enrol", servers(), "--tenant", tenant)
		for range 2 { // The second token withdraws the first.
			c.must("nodes", "replace", "v6", "--force")
		}
		c.stop("v7")
		token := c.file(c.must("nodes", "replace", "v7", "--force"))

		replaced := filepath.Join(t.TempDir(), "v7")
		c.refused(3, unarchived, "join", replaced, "--token-file", token)
		_, _, err := credentials.Load(replaced)
		require.NoError(t, err)
		c.refused(4, unarchived, "audit", "holds", "add", "--subject", "bob", "--tenant", tenant)
		for _, line := range []string{
			"api-keys revoke " + leaked.ID,
			"tenants close east",
			"nodes revoke-token v6",
			"verifiers revoke v8",
			"nodes rotate l1",
			"fleet enrol --tenant northline " + servers(),
			"fleet change web --tenant northline --key " + newKey(),
			"fleet remove web --tenant northline",
			"audit erase --subject alice --yes --tenant northline",
		} {
			for range 2 { // A repeat finds the change made.
				c.refused(4, unarchived, strings.Fields(line)...)
			}
		}
	})
}

func TestAFinishOfAnUpgradeSucceedsOnlyOnceTheArchiveHasIt(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 5)
		c.loseArchive()
		for range 2 { // A repeat finds the change made.
			c.refused(4, "the archive does not have", "upgrade", "finish")
		}
	})
}

func TestTheOldAuthorityIsNotRevokedWhileTheBackupRestsOnIt(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 5)
		old := c.activeKey(api.KeyAuthority)
		c.loseArchive()
		c.must("keys", "stage", "authority")
		c.CAFile = c.file(c.must("keys", "ca"))
		c.must("keys", "rotate", "authority")
		time.Sleep(time.Minute)
		c.refused(4, "backup to be written again", "keys", "revoke", old, "--force", "--wait", "0")
		require.Regexp(t, old+` +authority +retired`, c.must("keys", "list"))
	})
}

func TestAnAdminKeyMakesNoKeyThatOutlastsIt(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 5)
		in := func(d time.Duration) string { return time.Now().Add(d).UTC().Format(time.RFC3339) }
		end := in(time.Hour)
		c.AdminKey = c.must("api-keys", "create", "--scope", "admin", "--expires", end)
		c.refused(1, "expire by then", "api-keys", "create", "--scope", "admin")
		c.refused(1, "expire by then", "api-keys", "create", "--scope", "audit", "--tenant", tenant, "--expires", in(2*time.Hour))
		c.refused(1, "expire by then", "keys", "recovery", filepath.Join(t.TempDir(), "recovery.key"))
		c.must("api-keys", "create", "--scope", "admin", "--expires", end)
	})
}

func TestOnlyTheNewRecoveryKeyOpensLaterBackupsAndItOpensTheEarlierToo(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 5)
		open := func(file string) (*keyring.Keys, []byte) {
			text, err := os.ReadFile(file)
			require.NoError(t, err)
			secret, err := keyring.ParseRecoverySecret(strings.TrimSpace(string(text)))
			require.NoError(t, err)
			rows, err := c.replicas().Scan(t.Context(), ledger.Range{From: "keyring/", To: "keyring/" + ledger.LastKey})
			require.NoError(t, err)
			encrypted, _ := enrol.StoredKeyring(ledger.KV{Key: rows.Entries[0].Key, Value: rows.Entries[0].Value})
			keys, err := secret.Open(encrypted)
			require.NoError(t, err)
			return keys, encrypted.BackupKey
		}
		before, publicBefore := open(c.RecoveryKeyFile)
		second := filepath.Join(t.TempDir(), "second.key")
		c.must("keys", "recovery", second)
		after, publicAfter := open(second)
		require.NotEqual(t, publicBefore, publicAfter)
		require.Equal(t, [][]byte{before.BackupSecret()}, after.EarlierBackupSecrets)
	})
}
