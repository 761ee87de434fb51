package cli_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/lab/labtest"
)

// An operator runs real programs in one folder, as the runbooks do.
type operator struct {
	t       *testing.T
	dir     string
	cluster string // the folder that init or recover made
	url     string
	env     []string
	running []*exec.Cmd
}

func (o *operator) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(o.t.Context(), labtest.Program(o.t, "regioncheck"), args...)
	cmd.Dir = o.dir
	cmd.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "REGIONCHECK_") })
	cmd.Env = append(cmd.Env, "REGIONCHECK_URL="+o.url, "REGIONCHECK_CA="+o.cluster+"/ca.pem", "REGIONCHECK_API_KEY_FILE="+o.cluster+"/admin.key")
	cmd.Env = append(cmd.Env, o.env...)
	return cmd
}

func (o *operator) try(line string) (string, error) {
	var stderr bytes.Buffer
	cmd := o.command(strings.Fields(line)...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s%s", line, err, out, &stderr)
	}
	return string(out), err
}

func (o *operator) must(line string) string {
	o.t.Helper()
	out, err := o.try(line)
	require.NoError(o.t, err)
	return out
}

func (o *operator) refused(why, line string) {
	o.t.Helper()
	_, err := o.try(line)
	require.ErrorContains(o.t, err, why)
}

func (o *operator) await(line string) {
	o.t.Helper()
	require.EventuallyWithT(o.t, func(t *assert.CollectT) {
		_, err := o.try(line)
		assert.NoError(t, err)
	}, time.Minute, 100*time.Millisecond)
}

func (o *operator) write(name, content string) {
	require.NoError(o.t, os.WriteFile(filepath.Join(o.dir, name), []byte(content), 0o600))
}

// plan writes plan.json with nodes on new addresses, and points the commands at them.
func (o *operator) plan(cluster string, replicas []string, coordinator string, verifiers int) {
	subnet, hosts := fmt.Sprintf("127.%d.%d", 100+rand.N(150), rand.N(250)), 0
	host := func() string {
		hosts++
		return fmt.Sprint(subnet, ".", hosts)
	}
	at := host()
	nodes := []api.NodeSpec{{Name: coordinator, Role: "coordinator", Address: at + ":17443", NodeAddress: at + ":17401"}}
	for _, name := range replicas {
		nodes = append(nodes, api.NodeSpec{Name: name, Role: "ledger", Address: host() + ":17400"})
	}
	for i := range verifiers {
		name, position := fmt.Sprint("v", i+1), geo.Destination(geo.Point{Lat: 10, Lon: 10}, 72*float64(i), 5)
		nodes = append(nodes, api.NodeSpec{Name: name, Role: "verifier", Address: host() + ":17402", Metro: name, Position: api.Point(position), ErrorKm: 10})
	}
	encoded, err := json.Marshal(map[string]any{"nodes": nodes})
	require.NoError(o.t, err)
	o.write("plan.json", string(encoded))
	o.cluster, o.url = cluster, "https://"+at+":17443"
}

// startAll starts every node that has credentials, and waits for the cluster's health.
func (o *operator) startAll() {
	o.t.Helper()
	o.startNodes()
	o.await("status")
}

func (o *operator) startNodes() {
	o.t.Helper()
	nodes, err := os.ReadDir(filepath.Join(o.dir, o.cluster, "nodes"))
	require.NoError(o.t, err)
	for _, node := range nodes {
		name := node.Name()
		role := map[byte]string{'l': "ledger", 'c': "coordinator", 'v': "verifier"}[name[0]]
		cmd := o.command(role, "--credentials", o.cluster+"/nodes/"+name, "--data", o.cluster+"-data/"+name)
		log, err := os.Create(filepath.Join(o.dir, "logs", o.cluster+"-"+name))
		require.NoError(o.t, err)
		cmd.Stderr = log
		require.NoError(o.t, cmd.Start())
		require.NoError(o.t, log.Close())
		o.running = append(o.running, cmd)
	}
}

func (o *operator) killAll() {
	for _, cmd := range o.running {
		_, _ = cmd.Process.Kill(), cmd.Wait() // both report only that it has ended
	}
	o.running = nil
}

func newOperator(t *testing.T) *operator {
	t.Helper()
	o := &operator{t: t, dir: t.TempDir()}
	require.NoError(t, os.Mkdir(filepath.Join(o.dir, "logs"), 0o700))
	t.Cleanup(func() {
		o.killAll()
		labtest.ShowLogsOnFailure(t, filepath.Join(o.dir, "logs"))
	})
	return o
}

func TestTheRecoveryKeyAndABackupAreEnough(t *testing.T) {
	t.Parallel()
	const check = "check wide --api-key-file tenant.key"
	o := newOperator(t)
	o.plan("old", []string{"l1"}, "c1", 5)
	o.must("init old --plan plan.json --lab")
	require.NoError(t, os.Rename(filepath.Join(o.dir, "old/recovery.key"), filepath.Join(o.dir, "recovery.key")))
	o.startAll()
	o.must("tenants add northline")
	o.write("tenant.key", o.must("api-keys create --tenant northline --scope check,audit"))
	o.write("wide.json", `{"type":"Polygon","coordinates":[[[-50,-50],[70,-50],[70,70],[-50,70],[-50,-50]]]}`)
	o.must("region upload wide wide.json --centre 10,10")
	o.await(check)
	o.must("verifiers drain v1 --force")
	o.refused("These have new keys: l1.\nregioncheck: not rotated: v2, c1;", "nodes rotate l1 v2 c1")
	o.must("verifiers undrain v1")

	// The admin key is lost.
	require.NoError(t, os.Remove(filepath.Join(o.dir, "old/admin.key")))
	o.write("other.key", "rcrecovery1_"+strings.Repeat("A", 52))
	o.refused("not this cluster's recovery key", "api-keys recover --recovery-key other.key")
	o.refused("not a recovery key", "api-keys recover --recovery-key tenant.key")
	o.write("old/admin.key", o.must("api-keys recover --recovery-key recovery.key"))

	// Every key is rotated, and then everything but the backup and the recovery key is lost.
	o.must("keys rotate sealing --force")
	o.must("keys rotate signing --force --audit-key old/audit.key")
	o.must("keys stage authority")
	o.write("old/ca.pem", o.must("keys ca"))
	o.must("keys rotate authority")
	o.must("nodes rotate c1 l1")
	o.must("keys stage signing")
	o.await("backup tape --credentials old/nodes/l1")
	verdicts, published := o.must("audit --tenant northline --json"), o.must("keys list --json")
	table := o.must("audit --tenant northline")
	oldCA := o.must("keys ca")
	o.killAll()
	for _, lost := range []string{"old", "old-data"} {
		require.NoError(t, os.RemoveAll(filepath.Join(o.dir, lost)))
	}

	require.Equal(t, table, o.must("backup audit tape --tenant northline"))
	require.NotContains(t, o.must("backup audit tape --tenant northline --subject nobody"), "CONFIRMED")
	o.refused("has no tenant", "backup audit tape --tenant southline")

	// The plan has new names and addresses, and leaves the verifiers as they were.
	o.plan("new", []string{"l7", "l8", "l9"}, "c7", 0)
	o.refused("another cluster's", "recover tape new --plan plan.json --data new-data/l7 --recovery-key other.key --accept-loss")
	require.NoDirExists(t, filepath.Join(o.dir, "new-data"))
	o.must("recover tape new --plan plan.json --data new-data/l7 --recovery-key recovery.key --accept-loss")
	o.startAll()
	require.Equal(t, verdicts, o.must("audit --api-key-file tenant.key --json"))
	require.NotContains(t, oldCA, o.must("keys ca"), "the old authority may have been stolen since the backup")
	o.await(check)
	var before, after api.Keyring
	require.NoError(t, json.Unmarshal([]byte(published), &before))
	require.NoError(t, json.Unmarshal([]byte(o.must("keys list --json")), &after))
	for i, key := range after.Keys[:len(before.Keys)] {
		require.Equal(t, key.Kind != api.KeySigning || before.Keys[i].State == api.KeyStaged, key.State == api.KeyRevoked, "%s %s", key.Kind, key.ID)
	}
	o.must("audit export history --tenant northline")
	o.must("verify history --key " + before.AuditKey)
	require.NotContains(t, o.must("nodes list"), "c1 ")

	// A new recovery key takes the place of the first.
	o.must("keys recovery second.key")
	o.refused("not this cluster's recovery key", "api-keys recover --recovery-key recovery.key")
	o.must("backup tape-2 --credentials new/nodes/l8")
	o.refused("another cluster's", "recover tape-2 third --data third-data/l7 --recovery-key recovery.key --accept-loss")
	require.NoError(t, os.RemoveAll(filepath.Join(o.dir, "third-data")))
	o.must("recover tape-2 third --data third-data/l7 --recovery-key second.key --accept-loss")
}

func TestARestoreWithErasuresOnlyUndoesAnIntrudersChangesForGood(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.plan("old", []string{"l1"}, "c1", 6)
	o.must("init old --plan plan.json --lab")
	o.startAll()
	o.must("backup tape --credentials old/nodes/l1")
	var intruders api.APIKey
	require.NoError(t, json.Unmarshal([]byte(o.must("api-keys create --scope admin --json")), &intruders))

	o.killAll()
	require.NoError(t, os.RemoveAll(filepath.Join(o.dir, "old-data")))
	require.NotContains(t, o.must("restore tape --credentials old/nodes/l1 --data old-data/l1 --erasures-only --accept-loss"), "applied again")
	o.startAll() // The replica still has the change in its own list.
	require.NotContains(t, o.must("api-keys list"), intruders.ID)
}

func TestAListThatArrivesLateRevokesWhateverHasChangedSince(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.plan("old", []string{"l1"}, "c1", 6)
	o.must("init old --plan plan.json --lab")
	o.startAll()
	o.must("tenants add northline")
	var keys api.Keyring
	require.NoError(t, json.Unmarshal([]byte(o.must("keys list --json")), &keys))
	o.write("square.json", `{"type":"Polygon","coordinates":[[[5,5],[15,5],[15,15],[5,15],[5,5]]]}`)
	o.must("region upload XX square.json")
	o.write("servers.csv", "name,country,site,lat,lon,key\nstolen,XX,Mid,10,10,"+o.must("keygen stolen.key"))
	o.must("fleet enrol servers.csv --tenant northline")
	o.must("backup tape --credentials old/nodes/l1")

	o.must("verifiers revoke v6")
	o.must("keys rotate signing --force --audit-key old/audit.key")
	o.must("keys revoke --force " + keys.Keys[1].ID)
	o.must("keys recovery second.key")
	o.must("audit holds least-age 30 --tenant northline")
	o.must("tenants set northline --retention-days 3653")
	o.must("fleet remove stolen --tenant northline")
	var lost api.Keyring
	require.NoError(t, json.Unmarshal([]byte(o.must("keys list --json")), &lost))
	o.killAll()
	list := filepath.Join(o.dir, "old/nodes/l1/ledger-erasures.json")
	late, err := os.ReadFile(list)
	require.NoError(t, errors.Join(err, os.Remove(list), os.RemoveAll(filepath.Join(o.dir, "old-data"))))
	require.NoError(t, os.Remove(filepath.Join(o.dir, "old/nodes/c1/ledger-erasures.json")), "or it would bring the changes at once")
	require.NotContains(t, string(late), "stolen")
	o.must("restore tape --credentials old/nodes/l1 --data old-data/l1 --accept-loss --without-list l1")
	o.startAll()

	o.must("nodes rotate v6")
	o.must("keys stage sealing")
	o.must("audit holds add --subject alice --tenant northline")
	o.must("tenants set northline --subject-rate 7")
	o.killAll()
	own, err := os.ReadFile(list)
	require.NoError(t, errors.Join(err, os.WriteFile(list, append(own, late...), 0o600), os.RemoveAll(filepath.Join(o.dir, "old/nodes/v6"))))
	o.startAll()

	require.NotContains(t, o.must("nodes list"), "v6")
	// The key that was staged since the restore is kept, and revoked: the recovery key that has now been replaced could read it.
	require.Regexp(t, keys.Keys[1].ID+` +signing +revoked(?s:.*)sealing +revoked(?s:.*)`+lost.Keys[3].ID+` +signing +active`, o.must("keys list"))
	o.refused("not this cluster's recovery key", "api-keys recover --recovery-key old/recovery.key")
	require.Regexp(t, `"least_age_days": *30`, o.must("audit holds list --json --tenant northline"))
	require.Regexp(t, `"subject_rate": *7,(?s:.*)"retention_days": *3653`, o.must("tenants list --json"))
	o.refused("there is no server", "fleet remove stolen --tenant northline")
}

func TestNoRestoreOrRecoveryUndoesARevocationOrAHold(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.plan("old", []string{"l1"}, "c1", 6)
	o.must("init old --plan plan.json --lab")
	o.startAll()
	o.must("tenants add northline")
	var leaked api.APIKey
	require.NoError(t, json.Unmarshal([]byte(o.must("api-keys create --tenant northline --scope audit --json")), &leaked))
	o.write("leaked.key", leaked.Secret)
	var keys api.Keyring
	require.NoError(t, json.Unmarshal([]byte(o.must("keys list --json")), &keys))
	o.must("backup tape --credentials old/nodes/l1")

	o.must("api-keys revoke " + leaked.ID)
	o.must("verifiers revoke v6")
	o.must("keys rotate signing --force --audit-key old/audit.key")
	o.must("keys revoke --force " + keys.Keys[1].ID)
	o.must("keys recovery second.key")
	o.must("nodes rotate c1")
	o.must("audit holds add --subject alice --tenant northline")
	o.must("audit holds add --subject bob --label other --tenant northline")
	found := o.must("audit holds list --subject alice --subject carol --tenant northline")
	require.Contains(t, found, "alice")
	require.NotRegexp(t, "other|carol", found)
	o.must("audit holds least-age 30 --tenant northline")
	o.must("tenants set northline --retention-days 3653")
	require.NoError(t, os.RemoveAll(filepath.Join(o.dir, "old/nodes/v6")))
	state := func() string {
		return o.must("audit holds list --tenant northline") + o.must("tenants list") + o.must("api-keys list --tenant northline")
	}
	before, signing := state(), o.must("keys list")
	requireKept := func() {
		t.Helper()
		o.startAll()
		require.Equal(t, before, state())
		o.refused("revoked", "audit --api-key-file leaked.key")
		o.refused("has the hold", "audit erase --subject alice --tenant northline --yes")
		require.NotContains(t, o.must("nodes list"), "v6")
		require.Regexp(t, keys.Keys[1].ID+` +signing +revoked`, o.must("keys list"))
	}
	const list = "old/nodes/l1/ledger-erasures.json"
	require.Contains(t, o.must("backup lists "+list), "revoked the API key "+leaked.ID)

	o.killAll()
	require.NoError(t, os.RemoveAll(filepath.Join(o.dir, "old-data")))
	o.must("restore tape --credentials old/nodes/l1 --data old-data/l1 --accept-loss")
	requireKept()
	require.Equal(t, signing, o.must("keys list"))
	o.must("nodes rotate c1") // It can still check in.

	o.killAll()
	o.must("recover tape new --data new-data/l1 --recovery-key second.key --erasures " + list)
	o.cluster = "new"
	requireKept()
	require.NotContains(t, o.must("recover tape third --data third-data --recovery-key old/recovery.key --erasures-only --erasures "+list), "applied again")
}
