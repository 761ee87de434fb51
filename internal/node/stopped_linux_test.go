package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
)

func TestNoSecondLedgerIsMadeBesideReplicasThatAreOnlyOutOfReach(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 3, 1, 5)
		c.confirm()
		c.must("backup", c.tape(), "--credentials", c.Credentials("l1"))
		c.stop("l1")
		c.stop("l2")
		c.shape("l3", simtest.Link{Loss: 1})

		common := []string{"--accept-loss", "--erasures", c.listOf("l1"), "--erasures", c.listOf("l2"), "--erasures", c.listOf("l3")}
		restore := func(more ...string) []string {
			return slices.Concat([]string{"restore", c.tape(), "--credentials", c.Credentials("l1"), "--data", t.TempDir()}, common, more)
		}
		recovery := func(more ...string) []string {
			made := filepath.Join(t.TempDir(), "new")
			return slices.Concat([]string{"recover", c.tape(), made, "--credentials", c.Credentials("c1"), "--data", t.TempDir(), "--keep-authority"}, common, more)
		}
		for _, command := range []func(...string) []string{restore, recovery} {
			c.refused(3, "add --stopped l3", command()...)
			c.refused(3, "add --stopped l3", command("--stopped", "l2")...)
			c.must(command("--stopped", "l3")...)
		}

		simtest.Current().Shape(nil)
		c.refused(1, "a replica is still running", restore("--stopped", "l3")...)
	})
}

func TestAcceptingAnOlderBackupsLostVerdictsGivesUpNoListOfErasures(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 3, 1, 5)
		c.must("backup", c.tape(), "--credentials", c.Credentials("l1"))
		c.confirm()
		c.stopAll()
		require.NoError(t, os.RemoveAll(c.data("l1")))

		restore := []string{"restore", c.tape(), "--credentials", c.Credentials("l1"), "--data", c.data("l1"), "--erasures", c.listOf("l2")}
		c.refused(3, "--without-list l3", append(restore, "--accept-loss")...)
		c.refused(3, "--without-list l3", append(restore, "--accept-loss", "--without-list", "l2")...)
		c.refused(3, "add --accept-loss", append(restore, "--without-list", "l3")...)
		c.refused(0, "could be undone without the lists of l3", append(restore, "--accept-loss", "--without-list", "l3")...)
	})
}
