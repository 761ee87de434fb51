package released_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/cli/install"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/store"
)

func TestAnExportVerifies(t *testing.T) {
	forEachRelease(t, func(c *cluster) {
		t := c.t
		sameAnswer(t, c.read("answers/verify.json"), c.must("verify", c.path("export.jsonl"), "--key", c.read("audit.pub")))
	})
}

func TestCheckpointsExtractsStatementsAndIndexesAreRead(t *testing.T) {
	forEachRelease(t, func(c *cluster) {
		if c.release == firstRelease {
			return
		}
		for _, name := range []string{"export.jsonl", "extract.jsonl", "statement.txt"} {
			args := []string{"verify", c.path(name), "--key", c.read("audit.pub"), "--kept", c.path("log.checkpoint")}
			if name == "extract.jsonl" && c.release < "0.6.0" {
				args = append(args, "--allow-incomplete")
			}
			c.must(args...)
		}
		if c.release >= "0.8.0" {
			c.must("verify", c.path("label.jsonl"), "--key", c.read("audit.pub"))
			c.must("verify", c.path("label-statement.txt"), "--key", c.read("audit.pub"))
		}
		sameAnswer(c.t, c.read("answers/commit.json"), c.must("data", "check", c.path("data.index"), c.path("data.bin")))
	})
}

func TestCredentialsReadTheSame(t *testing.T) {
	forEachRelease(t, func(c *cluster) {
		t := c.t
		for _, dir := range []string{"founder", "cluster/nodes/c1", "cluster/nodes/l1", "cluster/nodes/v1"} {
			_, state, err := credentials.Load(c.path(dir))
			require.NoError(t, err)
			sameAnswer(t, c.read(dir+"/node.json"), encode(t, state))
		}
	})
}

func TestListsOfErasuresAreRead(t *testing.T) {
	forEachRelease(t, func(c *cluster) {
		if c.release < "0.3.0" {
			return
		}
		lists, err := filepath.Glob(c.path("cluster/nodes/l?", store.NoteFile))
		require.NoError(c.t, err)
		read := c.must(append([]string{"backup", "lists"}, lists...)...)
		require.Contains(c.t, read, `"removals": 1`)
		if c.release > "0.3.0" {
			sameAnswer(c.t, c.read("answers/lists.json"), read)
		}
	})
}

func TestDataFoldersReadTheSame(t *testing.T) {
	forEachRelease(t, func(c *cluster) {
		t := c.t
		c.prepare()
		c.start("l1", "l2", "l3")
		sameCatalog(t, c)
		c.start("c1")
		sameAnswers(t, c)
		// The release's export and backup can be added to.
		c.must("audit", "export", c.path("export.jsonl"), "--tenant", "northline")
		c.must("verify", c.path("export.jsonl"), "--key", c.read("audit.pub"))
		c.must("backup", c.path("backup"), "--credentials", c.credentials("l1"))
		c.must("backup", "check", c.path("backup"))
		// The cluster can be given a recovery key.
		c.must("keys", "recovery", c.path("recovery.key"))
		c.must("backup", c.path("backup"), "--credentials", c.credentials("l1"))
		c.must("recover", c.path("backup"), c.path("new"), "--recovery-key", c.path("recovery.key"), "--data", c.path("new-data"), "--accept-loss")
	})
}

func TestABackupIsRestored(t *testing.T) {
	forEachRelease(t, func(c *cluster) {
		t := c.t
		c.prepare()
		require.NoError(t, os.RemoveAll(c.path("data")))
		c.must("restore", c.path("backup"), "--credentials", c.credentials("l1"), "--data", c.path("data/l1"), "--accept-loss", "--without-list", "l2,l3")
		c.start("l1", "c1")
		sameAnswers(t, c)
	})
}

func TestTheListedRevocationsAreMadeAgain(t *testing.T) {
	forEachRelease(t, func(c *cluster) {
		t := c.t
		if c.release < "0.4.0" {
			return
		}
		for name := range strings.FieldsSeq("agentkeys auditkey fleettoken node nodetoken recoverykey retention sharedkey") {
			require.Contains(t, c.read("cluster/nodes/l1/"+store.NoteFile), `"redo/`+name+"/")
		}
		c.prepare()
		require.NoError(t, os.RemoveAll(c.path("data")))
		c.must("restore", c.path("early-backup"), "--credentials", c.credentials("l1"), "--data", c.path("data/l1"), "--accept-loss", "--without-list", "l2,l3")
		c.start("l1", "c1")
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			_, status, _ := c.command("status")
			assert.Contains(t, status, `"replicas"`)
			assert.NotContains(t, status, `"to_redo"`)
		}, patience, tick)
		sameAnswer(t, c.read("answers/keys.json"), c.must("keys", "list"))
		sameAnswer(t, c.read("answers/holds.json"), c.must("audit", "holds", "list", "--tenant", "cobalt"))
	})
}

// The stored certificates play no part here, so the result is the same once they have expired.
func TestAClusterIsRecoveredWithACoordinatorsCredentials(t *testing.T) {
	forEachRelease(t, func(c *cluster) {
		t := c.t
		c.awaitAddresses()
		require.NoError(t, os.Rename(c.path("cluster"), c.path("old")))
		require.NoError(t, os.RemoveAll(c.path("data")))
		c.must("recover", c.path("backup"), c.path("cluster"), "--credentials", c.path("old/nodes/c1"), "--data", c.path("data/l1"), "--accept-loss")
		c.start("l1", "l2", "l3", "c1")
		c.await("api-keys", "recover", "--recovery-key", c.path("cluster/recovery.key"))
		sameAnswer(t, c.read("answers/audit.json"), c.must("audit", "--tenant", "northline"))

		_, err := install.WriteRecoveryKey(c.path("other.key"))
		require.NoError(t, err)
		_, _, refusal := c.command("api-keys", "recover", "--recovery-key", c.path("other.key"))
		assert.Contains(t, refusal, "not this cluster's recovery key")
	})
}

// sameAnswers asks what the release was asked. Verdicts come with their tokens, so this also opens the keyring.
func sameAnswers(t *testing.T, c *cluster) {
	t.Helper()
	c.await("audit", "--tenant", "northline", "--limit", "1")
	for name, command := range map[string]string{
		"audit": "audit --tenant northline", "tenants": "tenants list", "api-keys": "api-keys list",
		"regions": "region list --tenant northline", "keys": "keys list",
	} {
		sameAnswer(t, c.read("answers/"+name+".json"), c.must(strings.Fields(command)...))
	}
	if c.release >= "0.3.0" {
		sameAnswer(t, c.read("answers/set-aside.json"), c.must("audit", "set-aside", "--tenant", "northline"))
		sameAnswer(t, c.read("answers/holds.json"), c.must("audit", "holds", "list", "--tenant", "cobalt"))
	}
	if c.release >= "0.8.0" {
		assert.Contains(t, c.must("fleet", "status", "--label", "customer-20", "--tenant", "northline"), `"Here"`)
	}
	c.must("audit", "export", c.path("again.jsonl"), "--tenant", "northline")
	summary := c.must("verify", c.path("again.jsonl"), "--key", c.read("audit.pub"))
	assert.Equal(t, values(t, c.read("answers/verify.json"))[0].(map[string]any)["outcomes"], values(t, summary)[0].(map[string]any)["outcomes"])
	oneHistory(c)
}

// progressCopies are two fields that repeat what a fleet's packed progress has. Only release 0.2.0 read them.
var progressCopies = regexp.MustCompile(`^\{"place":\{[^}]*\},"settled_ms":\d+,`)

// sameCatalog shows that decoding an entry of any kind loses none of its fields.
func sameCatalog(t *testing.T, c *cluster) {
	t.Helper()
	id, state, err := credentials.Load(c.credentials("c1"))
	require.NoError(t, err)
	client := ledger.NewClient(id, slices.Collect(maps.Values(state.Cluster.Replicas)))
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	changes, err := client.Changes(ctx, 0, 0)
	require.NoError(t, err)
	kinds := map[string]bool{}
	for _, entry := range changes.Put {
		kind, _, _ := strings.Cut(entry.Key, "/")
		if kind == "ledger" || kind == "ledger-coordinators" || kind == "searchindex" { // These are the replicas' own.
			continue
		}
		kinds[kind] = true
		value, err := catalog.Decode(entry)
		require.NoError(t, err, entry.Key)
		if raw, isRaw := value.(*catalog.Raw); isRaw {
			assert.EqualValues(t, entry.Value[1:], *raw)
			continue
		}
		stored := string(entry.Value[1:])
		if kind == "fleetprogress" {
			stored = progressCopies.ReplaceAllString(stored, "{")
		}
		sameAnswer(t, stored, encode(t, value))
	}
	assert.NotEqual(t, kinds["fleetcheckpoint"], kinds["fleetprogress"], "a coordinator migrates the one to the other")
	assert.Subset(t, slices.Collect(maps.Keys(kinds)), strings.Fields(`apikey cluster dispute fleet fleetoutage
		fleetpulse fleettoken formerserver keyring listing node nodetoken region revocation server shape survey tenant verifier`))
}

// sameAnswer compares two streams of JSON. The newer may have more fields.
func sameAnswer(t *testing.T, old, now string) {
	t.Helper()
	assert.NoError(t, covers(values(t, old), values(t, now)), "%.200s", old)
}

func covers(old, now any) error {
	var err error
	switch old := old.(type) {
	case map[string]any:
		fields, _ := now.(map[string]any)
		for name, value := range old {
			if differs := covers(value, fields[name]); differs != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", name, differs))
			}
		}
	case []any:
		items, _ := now.([]any)
		if len(items) != len(old) {
			return fmt.Errorf("had %d items and has %d", len(old), len(items))
		}
		for i := range old {
			err = errors.Join(err, covers(old[i], items[i]))
		}
	default:
		if old != now {
			return fmt.Errorf("was %v and is %v", old, now)
		}
	}
	return err
}

func values(t *testing.T, stream string) (all []any) {
	t.Helper()
	for decoder := jsontext.NewDecoder(strings.NewReader(stream)); ; {
		var value any
		err := json.UnmarshalDecode(decoder, &value)
		if errors.Is(err, io.EOF) {
			return all
		}
		require.NoError(t, err)
		all = append(all, value)
	}
}

func encode(t *testing.T, value any) string {
	t.Helper()
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	return string(encoded)
}

func TestTheKeyringOpens(t *testing.T) {
	forEachRelease(t, func(c *cluster) {
		t := c.t
		_, founder, err := credentials.Load(c.path("founder"))
		require.NoError(t, err)
		keys, err := founder.Seed.Keyring.Decrypt("c1", founder.Secrets)
		require.NoError(t, err)
		assert.Equal(t, c.read("audit.pub"), keys.AuditKey.String())
	})
}
