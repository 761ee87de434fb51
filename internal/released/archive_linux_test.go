package released_test

import (
	"errors"
	"io/fs"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	keys "github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

func (c *cluster) server() (s3 *minio.Client, bucket, prefix string) {
	address, err := url.Parse(c.archive)
	require.NoError(c.t, err)
	s3, err = minio.New(address.Host, &minio.Options{Creds: keys.NewEnvAWS()})
	require.NoError(c.t, err)
	bucket, prefix, _ = strings.Cut(strings.Trim(address.Path, "/"), "/")
	return s3, bucket, prefix
}

// fillArchive puts the stored objects under the cluster's prefix.
func (c *cluster) fillArchive() {
	s3, bucket, prefix := c.server()
	require.NoError(c.t, fs.WalkDir(os.DirFS(c.path("bucket")), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		_, err = s3.FPutObject(c.t.Context(), bucket, prefix+"/"+name, c.path("bucket", name), minio.PutObjectOptions{})
		return err
	}))
}

func TestAClusterIsRecoveredFromItsBucketOnARealServer(t *testing.T) {
	if os.Getenv("TEST_ARCHIVE") == "" {
		t.Skip("it needs .ci/archive")
	}
	forEachRelease(t, func(c *cluster) {
		if c.release < "0.6.0" {
			return
		}
		t := c.t
		c.awaitAddresses()
		c.useAnyArchive()
		c.dir = c.path("archived")
		c.fillArchive()
		c.must("recover", c.archive, c.path("cluster"), "--recovery-key", c.path("recovery.key"), "--data", c.path("data/l1"), "--accept-loss")
		c.start("l1", "c1")
		c.await("api-keys", "recover", "--recovery-key", c.path("recovery.key"))
		for name, command := range map[string]string{
			"tenants": "tenants list",
			"regions": "region list --tenant northline",
			"alice":   "audit --subject alice --tenant northline",
			"west":    "audit --tenant west",
		} {
			sameAnswer(t, c.read("answers/"+name+".json"), c.must(strings.Fields(command)...))
		}
		sameAnswer(t, c.read("answers/wager.json"), c.must("audit", "--context", "wager 9", "--tenant", "northline"))
		require.Empty(t, c.verdicts("--subject", "bettor-7"))
		c.must("audit", "export", c.path("export.jsonl"), "--tenant", "northline")
		for _, name := range []string{"export.jsonl", "extract.jsonl"} {
			c.must("verify", c.path(name), "--key", c.read("audit.pub"), "--kept", c.path("log.checkpoint"))
		}
	})
}

// deleteObjects deletes those in the cluster's archive whose keys begin so.
func (c *cluster) deleteObjects(start string) {
	s3, bucket, prefix := c.server()
	for object := range s3.ListObjectsIter(c.t.Context(), bucket, minio.ListObjectsOptions{Prefix: prefix + "/" + start}) {
		require.NoError(c.t, object.Err)
		require.NoError(c.t, s3.RemoveObject(c.t.Context(), bucket, object.Key, minio.RemoveObjectOptions{}))
	}
}

func TestARecoveryUnderANewAuthorityIsRunAgainBeforeItsBackupIsWholeOnARealServer(t *testing.T) {
	if os.Getenv("TEST_ARCHIVE") == "" {
		t.Skip("it needs .ci/archive")
	}
	forEachRelease(t, func(c *cluster) {
		if c.release != "0.6.0" {
			return
		}
		t := c.t
		c.awaitAddresses()
		c.useAnyArchive()
		c.dir = c.path("archived")
		c.fillArchive()
		recovery := []string{"recover", c.archive, c.path("cluster"), "--recovery-key", c.path("recovery.key"), "--data", c.path("data/l1"), "--accept-loss"}
		c.must(recovery...)
		c.start("l1", "c1")
		c.takeAnyArchive()
		c.await("audit", "--subject", "alice", "--tenant", "northline")
		require.NotEmpty(t, c.verdicts("--subject", "alice"))
		c.await("audit", "erase", "--subject", "alice", "--tenant", "northline", "--yes")
		c.stop()
		require.NoError(t, errors.Join(os.RemoveAll(c.path("data")), os.Rename(c.path("cluster"), c.path("first"))))

		// The bucket has the first recovery's list, and only the backup from before it.
		c.deleteObjects("backup/")
		c.fillArchive()
		code, _, refusal := c.command(append(recovery, "--archive-ca", c.path("first/ca.pem"))...)
		require.NotZero(t, code, "an operator who names the authority trusts no other")
		require.Contains(t, refusal, "unknown authority")
		require.Contains(t, refusal, "give --archive-ca")
		require.NotContains(t, refusal, "with --ca")
		c.must(recovery...)
		c.start("l1", "c1")
		c.await("audit", "--tenant", "west")
		sameAnswer(t, c.read("answers/west.json"), c.must("audit", "--tenant", "west"))
		require.Empty(t, c.verdicts("--subject", "alice"))
	})
}
