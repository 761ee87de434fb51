package cli_test

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/ledger/store"
)

func (o *operator) loseTheData() {
	o.killAll()
	require.NoError(o.t, os.RemoveAll(filepath.Join(o.dir, o.cluster+"-data")))
}

func TestARestoreOfABackupFromBeforeARecoveryKeepsTheNodesThatRun(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.plan("old", []string{"l1"}, "c1", 6)
	o.must("init old --plan plan.json --lab")
	o.startAll()
	o.must("backup tape --credentials old/nodes/l1")
	o.killAll()
	o.must("recover tape new --recovery-key old/recovery.key --data new-data/l1 --erasures old/nodes/l1/ledger-erasures.json")
	o.cluster = "new"
	o.startAll()
	o.loseTheData()
	o.refused("from before these credentials' authority", "restore tape --credentials new/nodes/l1 --data other --erasures-only --accept-loss")
	o.must("restore tape --credentials new/nodes/l1 --data new-data/l1 --accept-loss")
	o.startAll()
}

func TestARestoreNeedsTheListOfAReplicaThatJoinedAfterTheBackup(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.plan("old", []string{"l1"}, "c1", 6)
	o.must("init old --plan plan.json --lab")
	o.startAll()
	o.must("backup tape --credentials old/nodes/l1")
	o.write("token", o.must("replica add l2 --address 127.0.0.1:1"))
	o.must("join l2 --token-file token")
	o.loseTheData()
	o.refused("without the lists of l2", "restore tape --credentials old/nodes/l1 --data old-data/l1")
}

func TestAnErasedServerStaysErasedAfterARestore(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.plan("old", []string{"l1"}, "c1", 6)
	o.must("init old --plan plan.json --lab")
	o.startAll()
	o.must("tenants add northline")
	o.write("square.json", `{"type":"Polygon","coordinates":[[[5,5],[15,5],[15,15],[5,15],[5,5]]]}`)
	o.must("region upload XX square.json")
	o.write("servers.csv", "name,country,site,lat,lon,key\nprivate,XX,Mid,10,10,"+o.must("keygen private.key"))
	o.must("fleet enrol servers.csv --tenant northline")
	o.must("backup tape --credentials old/nodes/l1")
	require.Contains(t, o.must("audit changes --tenant northline"), "private")
	o.must("fleet remove private --tenant northline")
	o.await("audit erase --subject private --tenant northline --yes")
	o.loseTheData()
	o.must("restore tape --credentials old/nodes/l1 --data old-data/l1 --accept-loss")
	o.startAll()
	require.NotContains(t, o.must("audit changes --tenant northline"), "private")

	// A reader that leaves does not keep the copy of the backup from being deleted.
	scratch := t.TempDir()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	audit := o.command("backup", "audit", "tape", "--tenant", "northline")
	audit.Env, audit.Stdout = append(audit.Env, "TMPDIR="+scratch), writer
	require.NoError(t, reader.Close())
	_, _ = audit.Run(), writer.Close()
	left, err := os.ReadDir(scratch)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestARestoreStopsAtAListThatWasMovedAsideAsDamaged(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.plan("old", []string{"l1"}, "c1", 6)
	o.must("init old --plan plan.json --lab")
	o.startAll()
	o.must("backup tape --credentials old/nodes/l1")
	o.loseTheData()
	o.write("old/nodes/l1/ledger-erasures.json.1.aside", "damaged\n")
	o.refused("ledger-erasures.json.1.aside", "restore tape --credentials old/nodes/l1 --data old-data/l1")
	o.must("restore tape --credentials old/nodes/l1 --data old-data/l1 --accept-loss")
}

func TestARestoreThatWasNeverStartedIsRefusedWithOtherCredentials(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.plan("old", []string{"l1"}, "c1", 6)
	o.must("init old --plan plan.json --lab")
	o.startAll()
	o.must("backup tape --credentials old/nodes/l1")
	o.write("token", o.must("replica add l2 --address 127.0.0.1:1"))
	o.must("join l2 --token-file token")
	o.loseTheData()
	o.must("restore tape --credentials old/nodes/l1 --data unused --accept-loss --without-list l2")
	o.refused("restored for other credentials", "ledger --credentials l2 --data unused")
}

func TestARestoreThatLeavesOutARotationRefusesTheNewAuthoritysCredentials(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.plan("old", []string{"l1"}, "c1", 6)
	o.must("init old --plan plan.json --lab")
	o.startAll()
	o.must("backup tape --credentials old/nodes/l1")
	o.must("keys stage authority")
	o.write("old/ca.pem", o.must("keys ca"))
	o.must("keys rotate authority")
	o.must("nodes rotate l1")
	o.loseTheData()
	o.refused("from before these credentials' authority", "restore tape --credentials old/nodes/l1 --data other --erasures-only --accept-loss")
	o.must("restore tape --credentials old/nodes/l1 --data old-data/l1 --accept-loss")
}

func TestARestoreRefusesToMakeALedgerThatNoCoordinatorWouldUse(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.plan("old", []string{"l1"}, "c1", 6)
	o.must("init old --plan plan.json --lab")
	o.startAll()
	o.must("backup tape --credentials old/nodes/l1")
	o.write("token", o.must("replica add l2 --address 127.0.0.1:1"))
	o.must("join l2 --token-file token")
	o.await("replica remove l2")
	host := strings.TrimSuffix(strings.TrimPrefix(o.url, "https://"), ":17443")
	o.write("token", o.must("coordinators add c2 --address "+host+":17444 --node-address "+host+":17404"))
	o.must("join c2 --token-file token")
	second := o.command("coordinator", "--credentials", "c2", "--data", "old-data/c2")
	require.NoError(t, second.Start())
	o.running, o.url = append(o.running, second), "https://"+host+":17444"
	o.await("status")
	o.await("coordinators remove c1 --force")
	o.loseTheData()

	for _, flags := range []string{"", " --erasures-only --accept-loss"} {
		o.refused("l2's credentials have been revoked", "restore tape --credentials l2 --data unused --erasures old/nodes/l1/ledger-erasures.json"+flags)
		require.NoDirExists(t, filepath.Join(o.dir, "unused"))
	}
	o.refused("removed or replaced every coordinator", "restore tape --credentials old/nodes/l1 --data other --erasures-only --accept-loss")
	o.must("restore tape --credentials old/nodes/l1 --data old-data/l1 --accept-loss")
}

func TestNoRestoreReadsABackupThatIsBeingWritten(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.plan("old", []string{"l1"}, "c1", 6)
	o.must("init old --plan plan.json --lab")
	o.startAll()
	o.must("backup tape --credentials old/nodes/l1")
	o.loseTheData()
	lock, err := store.Lock(vfs.Default, filepath.Join(o.dir, "tape"))
	require.NoError(t, err)
	const restore = "restore tape --credentials old/nodes/l1 --data old-data/l1 --accept-loss"
	o.refused("another command is using tape", restore)
	o.refused("another command is using tape", "recover tape new --recovery-key old/recovery.key --data new-data/l1 --accept-loss")
	require.NoError(t, lock.Close())
	o.must(restore)
}

func TestABackupAndTheRecoveryKeyAreAllThatARecoveryNeeds(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.plan("old", []string{"l1"}, "c1", 6)
	o.must("init old --plan plan.json --lab")
	o.startAll()
	o.must("backup tape --credentials old/nodes/l1")
	o.killAll()
	require.Contains(t, o.must("recover tape new --recovery-key old/recovery.key --data new-data/l1"), "repeat every erasure")
}

func TestARestoreWithOnlyACoordinatorsListBringsBackNoOldBorder(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.plan("old", []string{"l1"}, "c1", 6)
	o.must("init old --plan plan.json --lab")
	o.startAll()
	o.must("tenants add northline")
	o.write("wide.json", `{"type":"Polygon","coordinates":[[[-50,-50],[70,-50],[70,70],[-50,70],[-50,-50]]]}`)
	o.write("square.json", `{"type":"Polygon","coordinates":[[[5,5],[15,5],[15,15],[5,15],[5,5]]]}`)
	var ring []string
	for i := range 30_001 {
		sin, cos := math.Sincos(2 * math.Pi * float64(i%30_000) / 30_000)
		ring = append(ring, fmt.Sprintf("[%.6f,%.6f]", 10+(9+float64(i%2)/100)*cos, 10+(9+float64(i%2)/100)*sin))
	}
	o.write("intricate.json", `{"type":"Polygon","coordinates":[[`+strings.Join(ring, ",")+`]]}`)
	o.must("region upload small wide.json --centre 10,10")
	o.must("region upload large wide.json --centre 10,10")
	o.must("backup tape --credentials old/nodes/l1")
	o.must("region upload small square.json")
	const uploadLarge = "region upload large intricate.json --centre 10,10"
	o.must(uploadLarge)
	currentHash := func(name string) string {
		var regions []api.Region
		require.NoError(t, json.Unmarshal([]byte(o.must("region list --json")), &regions))
		versions := regions[slices.IndexFunc(regions, func(r api.Region) bool { return r.Name == name })].Versions
		return versions[len(versions)-1].Hash
	}
	small := currentHash("small")
	require.Eventually(t, func() bool {
		listed, _ := o.try("backup lists old/nodes/c1/ledger-erasures.json")
		return strings.Count(listed, "uploaded the region") == 4
	}, time.Minute, 50*time.Millisecond)

	o.loseTheData()
	require.NoError(t, os.Remove(filepath.Join(o.dir, "old/nodes/l1/ledger-erasures.json")))
	o.must("restore tape --credentials old/nodes/l1 --data old-data/l1 --accept-loss --without-list l1")
	o.startNodes()
	require.Eventually(t, func() bool {
		status, err := o.try("status")
		return err != nil && strings.Contains(status, "of the region large, where asks are refused")
	}, time.Minute, 100*time.Millisecond)
	require.Equal(t, small, currentHash("small"))
	o.refused("upload the region again", "check large --tenant northline")
	o.must(uploadLarge)
	o.await("status")
}

func TestOnlyAnAdminIsToldWhichServersARestoreHasSuspended(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.plan("old", []string{"l1"}, "c1", 5)
	o.must("init old --plan plan.json --lab")
	o.startAll()
	o.must("tenants add northline")
	o.write("monitor.key", o.must("api-keys create --scope monitor"))
	o.write("square.json", `{"type":"Polygon","coordinates":[[[5,5],[15,5],[15,15],[5,15],[5,5]]]}`)
	o.must("region upload XX square.json")
	key := o.must("keygen server.key")
	enrolAt := func(site string) {
		o.write("servers.csv", "name,country,site,lat,lon,key\nrack-7,XX,"+site+",10,10,"+key)
		o.must("fleet enrol servers.csv --tenant northline")
	}
	enrolAt("Mid")
	o.must("backup tape --credentials old/nodes/l1")
	enrolAt("Other")
	o.killAll()
	require.NoError(t, os.RemoveAll(filepath.Join(o.dir, "old-data")))
	o.must("restore tape --credentials old/nodes/l1 --data old-data/l1 --accept-loss")
	o.startAll()

	require.Eventually(t, func() bool {
		out, _ := o.try("status")
		return strings.Contains(out, "the server rack-7 of northline")
	}, time.Minute, 100*time.Millisecond)
	out, _ := o.try("status --json --api-key-file monitor.key") // Its exit code is of no account here.
	require.Contains(t, out, "edits of watched servers")
	require.NotContains(t, out, "rack-7")
}
