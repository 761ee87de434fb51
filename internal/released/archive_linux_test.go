package released_test

import (
	"io/fs"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	keys "github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

// fillArchive puts the stored objects under the cluster's prefix.
func (c *cluster) fillArchive() {
	address, err := url.Parse(c.archive)
	require.NoError(c.t, err)
	s3, err := minio.New(address.Host, &minio.Options{Creds: keys.NewEnvAWS()})
	require.NoError(c.t, err)
	bucket, prefix, _ := strings.Cut(strings.Trim(address.Path, "/"), "/")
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
