package released_test

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/store"
)

// raiseVersion stands in for the command, which would refuse since the stored verifiers are not run.
func (c *cluster) raiseVersion() {
	t := c.t
	id, state, err := credentials.Load(c.credentials("c1"))
	require.NoError(t, err)
	storedAt := version.V1
	switch {
	case c.release >= "0.8.0":
		storedAt = version.V4
	case c.release >= "0.7.0":
		storedAt = version.V3
	case c.release >= "0.6.0":
		storedAt = version.V2
	}
	require.Equal(t, storedAt, id.Version.Active())
	client := ledger.NewClient(id, slices.Collect(maps.Values(state.Cluster.Replicas)))
	defer client.Close()
	active, err := client.RaiseVersion(t.Context(), version.Newest)
	require.NoError(t, err)
	require.Equal(t, version.Newest, active)
}

func TestDataFoldersReadTheSameOnceTheUpgradeIsFinished(t *testing.T) {
	forEachRelease(t, func(c *cluster) {
		t := c.t
		c.prepare()
		c.start("l1", "l2", "l3")
		c.raiseVersion()
		c.start("c1")
		sameAnswers(t, c)
	})
}

func TestARecoveryDuringAnUpgradeKeepsTheClustersVersion(t *testing.T) {
	forEachRelease(t, func(c *cluster) {
		if c.release < "0.5.1" {
			return
		}
		t := c.t
		c.awaitAddresses()
		before, _, err := credentials.Load(c.credentials("c1"))
		require.NoError(t, err)
		require.NoError(t, os.Rename(c.path("cluster"), c.path("old")))
		if before.Version.Active() < version.Newest {
			code, _, refusal := c.command("recover", c.path("backup"), c.path("refused"), "--credentials", c.path("old/nodes/c1"), "--data", c.path("refused-data"),
				"--accept-loss", "--keep-authority")
			require.NotZero(t, code)
			require.Contains(t, refusal, "--mid-upgrade")
		}
		c.must("recover", c.path("backup"), c.path("cluster"), "--credentials", c.path("old/nodes/c1"), "--data", c.path("new-data"),
			"--accept-loss", "--keep-authority", "--mid-upgrade")
		after, _, err := credentials.Load(c.credentials("c1"))
		require.NoError(t, err)
		require.Equal(t, before.Version.Active(), after.Version.Active())
	})
}

func TestARecoveryUnderANewAuthorityDoesNotEndAnUpgrade(t *testing.T) {
	forEachRelease(t, func(c *cluster) {
		if c.release != "0.8.0" {
			return
		}
		require.NoError(c.t, os.Rename(c.path("cluster"), c.path("old")))
		for flag, want := range map[string]version.Cluster{"--upgraded=false": version.V4, "--upgraded": version.Newest} {
			made := c.path("made" + flag)
			c.must("recover", c.path("backup"), made, "--credentials", c.path("old/nodes/c1"), "--data", made+"-data", "--accept-loss", flag)
			id, _, err := credentials.Load(filepath.Join(made, "nodes", "c1"))
			require.NoError(c.t, err)
			require.Equal(c.t, want, id.Version.Active(), flag)
		}
	})
}

func TestNoRecoveryUndoesAFinishThatIsListed(t *testing.T) {
	forEachRelease(t, func(c *cluster) {
		if c.release != "0.6.0" {
			return
		}
		t := c.t
		require.NoError(t, os.CopyFS(c.path("old-c1"), os.DirFS(c.credentials("c1"))))
		c.prepare()
		c.start("l1", "l2", "l3")
		c.raiseVersion()
		c.start("c1")
		c.await("upgrade", "finish")
		c.stop()

		require.NoError(t, os.Rename(c.path("cluster"), c.path("old")))
		require.NoError(t, filepath.WalkDir(c.path("old-c1"), func(path string, _ fs.DirEntry, _ error) error { return os.Chmod(path, 0o700) }))
		args := []string{"recover", c.path("backup"), c.path("cluster"), "--credentials", c.path("old-c1"), "--data", c.path("new-data"), "--accept-loss", "--keep-authority", "--mid-upgrade"}
		for _, name := range []string{"l1", "l2", "l3"} {
			args = append(args, "--erasures", c.path("old/nodes", name, store.NoteFile))
		}
		c.must(args...)
		after, _, err := credentials.Load(c.credentials("c1"))
		require.NoError(t, err)
		require.Equal(t, version.Newest, after.Version.Active())
	})
}
