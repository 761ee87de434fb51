package node_test

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/store"
)

// awaitTrouble waits until status fails, and has that many lines with the text.
func (c *cluster) awaitTrouble(text string, lines int) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		code, stdout, stderr := c.command("status")
		assert.Equal(t, 3, code, stderr)
		assert.Equal(t, lines, strings.Count(stdout, text), stdout)
	}, patience, 10*tick)
}

func TestStatusNamesNodesWhoseCredentialsAreCopiedInAtEachStart(t *testing.T) {
	simtest.Test(t, testStatusNamesNodesWhoseCredentialsAreCopiedInAtEachStart)
}

func testStatusNamesNodesWhoseCredentialsAreCopiedInAtEachStart(t *testing.T) {
	c, secrets := start(t, 1, 1, 4), t.TempDir()
	names := []string{"l1", "c1", "v1"}
	restart := func(meanwhile func(folder, secret string)) {
		for _, name := range names {
			c.stop(name)
			meanwhile(c.Credentials(name), filepath.Join(secrets, name))
			before := c.lastStart(name)
			c.run(name)
			c.awaitStart(name, before)
		}
	}
	replace := func(from, to string) {
		require.NoError(t, os.RemoveAll(to))
		require.NoError(t, exec.CommandContext(t.Context(), "cp", "-a", from, to).Run())
	}
	restart(replace)
	c.awaitHealth()
	restart(func(folder, secret string) { replace(secret, folder) })
	c.awaitTrouble("the same copy of its credentials folder", len(names))
	restart(func(_, _ string) {})
	c.awaitHealth()
}

// awaitStart waits until the catalog has a node's present run, which is not the one that its folder had before.
func (c *cluster) awaitStart(name, before string) {
	c.t.Helper()
	id, state := c.credentialsOf("c1")
	replicas := ledger.NewClient(id, slices.Collect(maps.Values(state.Cluster.Replicas)))
	defer replicas.Close()
	require.Eventually(c.t, func() bool {
		run := c.lastStart(name)
		rows, _ := replicas.Scan(c.t.Context(), ledger.Range{From: "start/" + name, To: "start/" + name + "\x00"})
		return run != before && len(rows.Entries) > 0 && strings.Contains(string(rows.Entries[0].Value), run)
	}, patience, tick)
}

func (c *cluster) lastStart(name string) string {
	run, _ := os.ReadFile(filepath.Join(c.Credentials(name), "last-start"))
	return strings.TrimSpace(string(run))
}

func TestStatusNamesAVerifierThatCannotSaveItsMarks(t *testing.T) {
	simtest.Test(t, testStatusNamesAVerifierThatCannotSaveItsMarks)
}

func testStatusNamesAVerifierThatCannotSaveItsMarks(t *testing.T) {
	c := start(t, 1, 1, 4)
	marks := filepath.Join(c.Credentials("v1"), "ledger-marks")
	c.stop("v1")
	require.NoError(t, os.RemoveAll(marks))
	require.NoError(t, os.Mkdir(marks, 0o700)) // Not even root can write to that.
	c.run("v1")
	c.awaitTrouble("cannot keep the ledger's marks", 1)
	require.NoError(t, os.Remove(marks))
	c.awaitHealth()
	require.FileExists(t, marks)
}

func TestStatusNamesAReplicaThatCannotNoteChanges(t *testing.T) {
	simtest.Test(t, testStatusNamesAReplicaThatCannotNoteChanges)
}

func testStatusNamesAReplicaThatCannotNoteChanges(t *testing.T) {
	c := start(t, 1, 1, 4)
	list := filepath.Join(c.Credentials("l1"), store.NoteFile)
	require.Eventually(t, func() bool { return os.RemoveAll(list) == nil && os.Mkdir(list, 0o700) == nil }, patience, tick)
	c.awaitTrouble("cannot note the erasures", 1)
	require.NoError(t, os.Remove(list))
	c.awaitHealth()
}
