//go:build known

package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/signal"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cli"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/node"
)

// withoutBases is a bucket in which no new backup becomes whole.
type withoutBases struct{ *packtest.Archive }

func (a withoutBases) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	if strings.HasPrefix(name, "backup-") {
		return errors.New("the backup is slow")
	}
	return a.Archive.Put(ctx, name, content, size)
}

// serveBucket lets the command line read an archive, and returns its address. It is on a real socket, so fake time stands still from then on.
func serveBucket(t *testing.T, archive *packtest.Archive) string {
	t.Helper()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if content, found := archive.Objects.Load(path.Base(r.URL.Path)); found {
			w.Header().Set("ETag", `"1"`)
			http.ServeContent(w, r, "", time.Now(), bytes.NewReader(content.([]byte)))
			return
		} else if path.Base(r.URL.Path) != "bucket" {
			w.WriteHeader(http.StatusNotFound)
			return
		}
		folder, prefix := path.Split(r.URL.Query().Get("prefix"))
		names, _ := archive.List(r.Context(), prefix) // It has no fault.
		fmt.Fprint(w, "<ListBucketResult>")
		for _, name := range names {
			fmt.Fprintf(w, "<Contents><Key>%s%s</Key></Contents>", folder, name)
		}
		fmt.Fprint(w, "</ListBucketResult>")
	}))
	t.Cleanup(server.Close)
	return server.URL + "/bucket"
}

// recoverOnce recovers a cluster under a new authority, and loses it before its first backup. It leaves the latest recovery key in
// the folder, and both authorities.
func recoverOnce(t *testing.T, archive *packtest.Archive, dir string, replacesKey bool) {
	t.Helper()
	c := start(t, 1, 1, 5)
	replica := node.Config{Credentials: c.Credentials("l1"), Data: c.data("l1"), Bucket: archive}
	c.stop("l1")
	c.runWith("l1", replica)
	time.Sleep(40 * time.Second)
	c.must("backup", c.tape(), "--credentials", c.Credentials("l1"))
	c.stopAll()
	read := func(file string) []byte {
		content, err := os.ReadFile(file)
		require.NoError(t, err)
		return content
	}
	first, made := read(c.CAFile), filepath.Join(t.TempDir(), "new")
	require.NoError(t, os.RemoveAll(c.data("l1")))
	c.must("recover", c.tape(), made, "--data", c.data("l1"), "--recovery-key", c.RecoveryKeyFile, "--erasures", c.listOf("l1"), "--accept-loss")
	c.takeCredentials(made)
	replica.Bucket = withoutBases{archive}
	c.runWith("l1", replica)
	for _, name := range []string{"c1", "v1", "v2", "v3", "v4"} {
		c.run(name)
	}
	c.await("nodes", "list")

	id, state, err := credentials.Load(c.Credentials("l1"))
	require.NoError(t, err)
	id.SourceIP = c.ip("l1")
	replicas := ledger.NewClient(id, []string{state.Cluster.Replicas["l1"]})
	defer replicas.Close()
	status, err := replicas.Status(t.Context())
	require.NoError(t, err)
	require.NoError(t, backup.TakeArchive(t.Context(), replicas, status.Members[0], archive))
	time.Sleep(10 * time.Second)
	if replacesKey {
		c.RecoveryKeyFile = c.newRecoveryKey()
		c.must("keys", "recovery", c.RecoveryKeyFile)
	}
	time.Sleep(5 * time.Second)
	c.stopAll()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "recovery.key"), read(c.RecoveryKeyFile), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "both.pem"), append(first, read(c.CAFile)...), 0o600))
}

func TestKnownASecondRecoveryFailsIfTheRecoveryKeyWasReplacedInBetween(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	_, stop := signal.NotifyContext(t.Context(), os.Interrupt) // The command handles signals, and a process must first do that in real time.
	stop()
	for name, replacesKey := range map[string]bool{"the key is kept": false, "it is replaced": true} {
		simtest.Run(t, name, func(t *testing.T) {
			archive, dir := new(packtest.Archive), t.TempDir()
			recoverOnce(t, archive, dir, replacesKey)
			address := serveBucket(t, archive)
			recoverAgain := func(flags ...string) (code int, said string) {
				var out bytes.Buffer
				to := t.TempDir()
				args := []string{"recover", address, filepath.Join(to, "new"), "--data", filepath.Join(to, "data"), "--recovery-key", filepath.Join(dir, "recovery.key"), "--accept-loss"}
				return cli.Run(t.Context(), append(args, flags...), nil, &out, &out), out.String()
			}
			code, said := recoverAgain("--archive-ca", filepath.Join(dir, "both.pem"))
			require.Zero(t, code, said)
			code, said = recoverAgain()
			if !replacesKey {
				require.Zero(t, code, said)
				return
			}
			knowntest.Fails(t, "second-recovery-after-theft", func(t require.TestingT) { require.NotContains(t, said, "unknown authority") })
		})
	}
}
