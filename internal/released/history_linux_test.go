package released_test

import (
	"fmt"
	"os"
	"strings"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// oneHistory shows that the release's verdicts are in the Merkle tree, and links its export to today's files.
func oneHistory(c *cluster) {
	t, key := c.t, "--key="+c.read("audit.pub")
	stored := values(t, c.read("answers/audit.json"))
	subject := stored[0].(map[string]any)["subject"].(string)
	for _, name := range []string{"all.jsonl", "one.jsonl", "one.csv"} {
		require.NoError(t, os.RemoveAll(c.path(name)))
	}
	require.NoError(t, os.WriteFile(c.path("checkpoint.json"), []byte(c.must("audit", "checkpoint", "--tenant", "northline")), 0o600))
	c.must("verify", c.path("export.jsonl"), key, "--kept", c.path("checkpoint.json"))
	c.must("verify", c.path("again.jsonl"), key, "--kept", c.path("export.jsonl"))

	all := c.must("audit", "export", c.path("all.jsonl"), "--tenant", "northline", "--from", "2001-01-01")
	assert.EqualValues(t, len(stored), values(t, all)[0].(map[string]any)["verdicts"])
	unfinished := fmt.Sprint("--allow-incomplete=", c.release < "0.6.0") // Manifests begin once the upgrade is finished.
	c.must("verify", c.path("all.jsonl"), key, unfinished, "--kept", c.path("again.jsonl"))

	c.must("audit", "export", c.path("one.jsonl"), "--tenant", "northline", "--subject", subject)
	c.must("verify", c.path("one.jsonl"), key, unfinished, "--kept", c.path("all.jsonl"))
	c.must("audit", "export", c.path("one.csv"), "--tenant", "northline", "--subject", subject)
	assert.Equal(t, strings.Count(c.read("one.jsonl"), `{"verdict"`), strings.Count(c.read("one.csv"), "\n"))
}
