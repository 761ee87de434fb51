package cli_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
)

// archiveOf serves a bucket whose one object is a list as that node has signed it. It returns the flag, and the object's name.
func (o *operator) archiveOf(list *store.Note, signer *identity.Identity) (flag, name string) {
	path := filepath.Join(o.t.TempDir(), "line")
	require.NoError(o.t, list.Write(vfs.Default, path))
	line, err := os.ReadFile(path)
	require.NoError(o.t, err)
	name = fmt.Sprintf("list-1-%020d-%020d-%020d-%020d", list.Founding, 1, 1000, 0)
	content, err := signer.Sign("archived list "+name, line)
	require.NoError(o.t, err)
	bucket := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch strings.Trim(strings.TrimPrefix(r.URL.Path, "/bucket"), "/") {
		case "":
			fmt.Fprintf(w, "<ListBucketResult><Contents><Key>%s</Key></Contents></ListBucketResult>", name)
		case name:
			w.Header().Set("ETag", `"1"`)
			http.ServeContent(w, r, "", time.Now(), bytes.NewReader(content))
		default:
			w.WriteHeader(http.StatusNotFound)
		}
	}))
	o.t.Cleanup(bucket.Close)
	return " --archive " + bucket.URL + "/bucket", name
}

func (o *operator) identityOf(node string) *identity.Identity {
	id, err := identity.Load(filepath.Join(o.dir, o.cluster, "nodes", node))
	require.NoError(o.t, err)
	return id
}

func TestARecoveryTakesFromTheArchiveOnlyWhatAReplicaSigned(t *testing.T) {
	t.Parallel()
	const applied = "other changes that are applied again"
	o := newOperator(t)
	o.env = []string{"AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test"}
	o.plan("other", []string{"l1"}, "c1", 5)
	o.must("init other --plan plan.json --lab")
	stranger := o.identityOf("l1")
	o.plan("old", []string{"l1"}, "c1", 5)
	o.must("init old --plan plan.json --lab")
	o.startAll()
	retired := o.identityOf("l1")
	o.must("nodes rotate l1")
	require.Eventually(t, func() bool {
		out, err := o.try("backup lists old/nodes/l1/" + store.NoteFile)
		return err == nil && strings.Contains(out, "revoked a certificate of the node l1")
	}, time.Minute, 100*time.Millisecond)
	o.await("backup tape --credentials old/nodes/l1")
	o.must("tenants add northline")
	o.killAll()
	own := filepath.Join(o.dir, "old/nodes/l1", store.NoteFile)
	list, err := store.ReadNote(vfs.Default, own)
	require.NoError(t, err)
	require.NoError(t, os.Remove(own))
	list.Replicas = nil

	recoveries := 0
	commands := func(flags string) (recovery, restore string) {
		recoveries++
		return fmt.Sprintf("recover tape new%d --recovery-key old/recovery.key --data recovered%[1]d%s", recoveries, flags),
			fmt.Sprintf("restore tape --credentials old/nodes/l1 --data restored%d%s", recoveries, flags)
	}
	for why, signer := range map[string]*identity.Identity{"x509: certificate signed by unknown": stranger, "the certificate of ledger l1 is revoked": retired} {
		archive, name := o.archiveOf(list, signer)
		recovery, restore := commands(archive)
		o.refused(name+": "+why, recovery)
		o.refused(name+": "+why, restore)
		out, err := o.command(strings.Fields(recovery + " --accept-loss")...).CombinedOutput()
		require.NoError(t, err)
		require.Contains(t, string(out), name)
		require.NotContains(t, string(out), applied)
	}

	archive, _ := o.archiveOf(list, stranger)
	recovery, _ := commands(archive + " --archive-ca other/ca.pem")
	require.Contains(t, o.must(recovery), applied, "as for an authority that came after the backup")

	archive, _ = o.archiveOf(list, o.identityOf("l1"))
	recovery, restore := commands(archive)
	require.Contains(t, o.must(recovery), applied)
	require.Contains(t, o.must(restore+" --accept-loss"), applied)
}
