package released_test

import (
	"crypto/ed25519"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/ledger/archive"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/protocol/record"
)

func (c *cluster) verdicts(args ...string) (all []api.Verdict) {
	for line := range strings.Lines(c.must(append([]string{"audit", "--tenant", "northline"}, args...)...)) {
		var v api.Verdict
		require.NoError(c.t, json.Unmarshal([]byte(line), &v))
		all = append(all, v)
	}
	return all
}

// useAnyArchive gives the cluster a prefix of its own, under .ci/archive.
func (c *cluster) useAnyArchive() {
	if c.archive = os.Getenv("TEST_ARCHIVE"); c.archive != "" {
		c.archive += "/" + filepath.Base(filepath.Dir(c.dir))
	}
}

func (c *cluster) takeAnyArchive() {
	if c.archive != "" {
		c.await("replica", "take-archive", "--credentials", c.credentials("l1"), "--archive", c.archive, "--yes", "--accept-loss")
	}
}

// stored returns the replicas' disks, and their objects in any archive.
func (c *cluster) stored() packtest.Stored {
	t, stored := c.t, packtest.Stored{}
	stored.AddFolder(t, vfs.Default, c.path("data")).AddFolder(t, vfs.Default, c.path("cluster"))
	snap, err := store.ReadSnapshot(vfs.Default, c.path("data/l1"))
	require.NoError(t, err)
	bucket, err := archive.New(c.archive)
	require.NoError(t, err)
	for _, info := range snap.Packs[:snap.Archived] {
		object, size, err := bucket.Open(t.Context(), info.Name())
		require.NoError(t, err)
		content, err := io.ReadAll(io.NewSectionReader(object, 0, size))
		require.NoError(t, err)
		stored.Add(t, "archive/"+info.Name(), content)
	}
	return stored
}

// Under .ci/archive the packs also go to a real S3 server.
func TestSubjectsAreErasedFromEveryByteAndStayErasedAfterARestore(t *testing.T) {
	forEachRelease(t, func(c *cluster) {
		t := c.t
		c.prepare()
		c.useAnyArchive()
		c.start("l1", "l2", "l3", "c1")
		c.takeAnyArchive() // Some stored ledgers have been restored.
		c.await("audit", "--tenant", "northline", "--limit", "1")
		before, erased := c.verdicts(), map[string]bool{"alice": true, "web-1": true}
		var traces [][]byte
		for _, v := range before {
			if erased[v.Subject] {
				rec, err := record.Decode(v.Evidence.Record)
				require.NoError(t, err)
				report := rec.Measurements[0].Report // Of this, a record may keep only the signature.
				traces = append(traces, []byte(v.Subject), rec.Challenge.SubjectKey[:], report[len(report)-ed25519.SignatureSize:])
			}
		}
		traces = append(traces, []byte("wager 1"))
		for _, trace := range traces {
			require.NotEmpty(t, c.stored().Holding(trace))
		}

		for refusal, args := range map[string]string{"add --yes": "--subject alice", "remove it": "--subject web-1 --yes"} {
			_, _, said := c.command(strings.Fields("audit erase --tenant northline " + args)...)
			require.Contains(t, said, refusal)
		}
		require.Equal(t, before, c.verdicts())
		c.must("fleet", "remove", "web-1", "--tenant", "northline")
		for subject := range erased {
			c.must("audit", "erase", "--subject", subject, "--tenant", "northline", "--yes")
			assert.Empty(t, c.verdicts("--subject", subject))
		}
		assert.Empty(t, c.verdicts("--context", "wager 1"))
		assert.NotContains(t, c.must("fleet", "report", "--tenant", "northline", "--from", "2020-01-01"), "web-1")
		assert.NotContains(t, c.must("audit", "changes", "--tenant", "northline"), "web-1")
		after := c.verdicts()
		for i, v := range before {
			if left := after[i].Redacted; erased[v.Subject] {
				require.Len(t, left.By, 12)
				finding := api.Finding{Challenge: v.Challenge, Tenant: v.Tenant, Seq: v.Seq, Region: v.Region, Outcome: v.Outcome}
				v = api.Verdict{Finding: finding, SavedAt: v.SavedAt, Redacted: left}
			}
			require.Equal(t, v, after[i])
		}
		c.must("audit", "export", c.path("again.jsonl"), "--tenant", "northline")
		assert.Contains(t, c.must("verify", c.path("again.jsonl"), "--key", c.read("audit.pub"), "--kept", c.path("export.jsonl")), `"redacted"`)

		require.Eventually(t, func() bool {
			// The status fails until each replica has tried the archive again since it was taken over.
			code, status, _ := c.command("replica", "status", "--credentials", c.credentials("l1"))
			return code == 0 && !strings.Contains(status, "purging")
		}, patience, tick)
		c.must("backup", c.path("new-backup"), "--credentials", c.credentials("l1"), "--archive", c.archive)
		stored := c.stored().AddFolder(t, vfs.Default, c.path("new-backup"))
		stored.Add(t, "export", []byte(c.read("again.jsonl")))
		for _, trace := range traces {
			assert.Empty(t, stored.Holding(trace), "%q", trace)
		}
		require.NotEmpty(t, stored.Holding([]byte("carol")))
		require.Equal(t, after, c.verdicts())

		c.stop()
		require.NoError(t, os.RemoveAll(c.path("data")))
		c.must("restore", c.path("backup"), "--credentials", c.credentials("l1"), "--data", c.path("data/l1"), "--accept-loss", "--without-list", "l2,l3")
		c.start("l1", "c1")
		c.await("audit", "--tenant", "northline", "--limit", "1")
		require.Equal(t, after, c.verdicts())
		if c.archive != "" {
			require.Eventually(t, func() bool {
				code, status, _ := c.command("replica", "status", "--credentials", c.credentials("l1"))
				return code == 3 && strings.Contains(status, "take-archive")
			}, patience, tick)
			c.takeAnyArchive()
			c.await("replica", "status", "--credentials", c.credentials("l1"))
			strays := []string{"replica", "stray-packs", "--credentials", c.credentials("l1"), "--archive", c.archive}
			_, _, said := c.command(append(strays, "--delete")...)
			require.Regexp(t, "the replica l[23] is down", said, "a restore keeps the other replicas")
			c.start("l2", "l3")
			c.await(append(strays, "--delete")...)
			c.must(strays...)
			require.Equal(t, after, c.verdicts())
		}
	})
}

func TestNothingIsDeletedOnTheWordOfAListWithNoChecksum(t *testing.T) {
	forEachRelease(t, func(c *cluster) {
		if c.release != "0.3.0" {
			return
		}
		t := c.t
		c.prepare()
		// In the first replica's list the erasure becomes an expiry that no other replica has.
		list := filepath.Join("cluster/nodes/l1", store.NoteFile)
		damaged := strings.NewReplacer("subject_hash", "subkect_hash", `"id":"`, `"id":"0`).Replace(c.read(list))
		require.NoError(t, os.WriteFile(c.path(list), []byte(damaged+"\n"), 0o600))
		c.start("l1", "l2", "l3", "c1")
		sameAnswers(t, c)
		c.stop()

		require.NoError(t, os.RemoveAll(c.path("data")))
		require.NoError(t, os.Remove(c.path("again.jsonl")))
		restore := []string{"restore", c.path("backup"), "--credentials", c.credentials("l1"), "--data", c.path("data/l1")}
		code, _, said := c.command(restore...)
		require.Equal(t, 3, code)
		require.Contains(t, said, `"northline/0`)
		require.Contains(t, c.must(append(restore, "--accept-loss", "--without-list", "l2,l3")...), `"unchecked": 1`)
		c.start("l1", "c1")
		sameAnswers(t, c)
	})
}
