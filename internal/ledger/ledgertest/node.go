package ledgertest

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"regioncheck/internal/ledger/clock"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/replica"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
)

// Dir is each node's data folder on its own disk.
const Dir = "/data"

// segmentSize is small, because a disk in memory copies a whole file at each sync.
const segmentSize = 128 << 10

// A Node is one replica's machine.
type Node struct {
	Name, Addr string
	// Disk may be replaced while the node is stopped.
	Disk *vfs.MemFS
	// Credentials is a second disk, with what the replica notes beside its credentials.
	Credentials *vfs.MemFS
	// ReadOnlyCredentials makes writes to that disk fail.
	ReadOnlyCredentials atomic.Bool
	// UnreadableList makes reads of the list of erasures on that disk fail.
	UnreadableList atomic.Bool
	// CredentialsSync is how long a sync of a note takes on that disk, as a time.Duration.
	CredentialsSync atomic.Int64
	// Fault, if set, is asked about each operation on the disk.
	Fault atomic.Pointer[errorfs.InjectorFunc]
	// Window and Archive are as for a replica, and may be set while the node is stopped.
	Window  uint64
	Archive pack.Archive
	// OnlyRevokes and BackupKey are as for a replica too.
	OnlyRevokes func(entry.Write) bool
	BackupKey   func(replica.Scan) ([]byte, error)
	// Coordinators are those that it takes to be in the catalog. It may be set while the node is stopped.
	Coordinators []string
	// ScrubEvery, if set, takes the place of a very short time. It also paces the holder of the archive.
	ScrubEvery time.Duration
	// Metrics has those of the replica that was started last.
	Metrics *prometheus.Registry
	// Settle is how long it serves nobody after a start.
	Settle time.Duration

	tb       testing.TB
	identity *identity.Identity
	founders map[string]string
	founder  func() bool
	spare    func() bool
	door     *door
	logger   *slog.Logger
	log      lockedBuffer
	step     atomic.Int64
	replica  atomic.Pointer[replica.Replica]
}

func newNode(tb testing.TB, id *identity.Identity, door *door) *Node {
	tb.Helper()
	n := &Node{Name: id.Name, Addr: door.addr(), Disk: vfs.NewCrashableMem(), Credentials: vfs.NewCrashableMem(), tb: tb, identity: id, door: door}
	id.SourceIP = door.ip
	n.logger = slog.New(slog.NewTextHandler(&n.log, nil))
	tb.Cleanup(func() {
		n.Fault.Store(nil)
		n.Kill()
		if tb.Failed() {
			tb.Logf("log of %s:\n%s", n.Name, n.Log())
		}
	})
	return n
}

// Start starts the replica.
func (n *Node) Start() {
	n.tb.Helper()
	faulty := errorfs.Wrap(copyableDisk{n.Disk}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if fault := n.Fault.Load(); fault != nil {
			return (*fault)(op)
		}
		return nil
	}))
	credentials := errorfs.Wrap(n.Credentials, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			time.Sleep(time.Duration(n.CredentialsSync.Load()))
		}
		if n.UnreadableList.Load() && op.Kind == errorfs.OpOpen && op.Path == "/"+store.NoteFile {
			return errorfs.ErrInjected
		}
		if n.ReadOnlyCredentials.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return fs.ErrPermission
		}
		return nil
	}))
	n.Metrics = prometheus.NewRegistry()
	r, err := replica.Start(replica.Config{
		Identity: n.identity, Dir: Dir, Listen: "127.0.0.1:0", Members: n.founders, Founder: n.founder, Spare: n.spare, Log: n.logger, Metrics: n.Metrics, OnlyRevokes: n.OnlyRevokes,
		FS: faulty, Credentials: "/", CredentialsFS: credentials, SegmentSize: uint32(min(segmentSize, cmp.Or(n.Window/4, segmentSize))),
		Window: n.Window, Archive: n.Archive, BackupKey: n.BackupKey, ScrubEvery: cmp.Or(n.ScrubEvery, 50*time.Millisecond), Settle: max(n.Settle, 1),
		Coordinators: func(replica.Scan) ([]string, error) { return slices.Clone(n.Coordinators), nil },
		Clock: func() (wall, monotonic time.Duration) {
			wall, monotonic = clock.System()
			return wall + time.Duration(n.step.Load()), monotonic
		},
	})
	require.NoError(n.tb, err)
	n.replica.Store(r)
	n.door.target.Store(new(r.Addr().String()))
}

// Running reports whether the replica has been started and not stopped.
func (n *Node) Running() bool { return n.replica.Load() != nil }

// Ready is the replica's own Ready.
func (n *Node) Ready() error {
	if r := n.replica.Load(); r != nil {
		return r.Ready()
	}
	return errors.New("stopped")
}

// Stop stops the replica gracefully.
func (n *Node) Stop() { n.end((*replica.Replica).Close) }

// Kill stops the replica without warning. What it wrote stays, synced or not.
func (n *Node) Kill() { PowerCut(100, n) }

// Snapshot returns the disk as a power cut would now leave it, with the given
// percentage of what is not synced.
func (n *Node) Snapshot(unsynced int) *vfs.MemFS { return afterPowerCut(n.Disk, unsynced) }

func afterPowerCut(disk *vfs.MemFS, unsynced int) *vfs.MemFS {
	copying.RLock()
	defer copying.RUnlock()
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsynced, RNG: rand.New(rand.NewPCG(1, 1))})
}

// PowerCut kills the nodes at one moment. Their disks keep only the given
// percentage of what was not synced.
func PowerCut(unsynced int, nodes ...*Node) {
	for _, n := range nodes {
		n.Freeze() // so that nothing it does after its disks are copied is heard
	}
	notes, data := make([]*vfs.MemFS, len(nodes)), make([]*vfs.MemFS, len(nodes))
	for i, n := range nodes {
		notes[i] = afterPowerCut(n.Credentials, unsynced) // first, since it speaks of the other
		data[i] = n.Snapshot(unsynced)
	}
	for i, n := range nodes {
		n.end((*replica.Replica).Abort)
		n.door.network.drop(n.door)
		n.Credentials, n.Disk = notes[i], data[i]
		n.Thaw()
	}
}

// Wipe kills the replica and gives it an empty disk.
func (n *Node) Wipe() {
	n.Kill()
	n.Disk = vfs.NewCrashableMem()
}

// ForgetCommit takes from a stopped replica its note of the last commit, as an old credentials folder would.
func (n *Node) ForgetCommit() {
	require.NoError(n.tb, errors.Join(n.Credentials.Remove("/"+replica.CommitFile), disklog.SyncDir(n.Credentials, "/")))
}

func (n *Node) end(how func(*replica.Replica) error) {
	if r := n.replica.Swap(nil); r != nil {
		require.NoError(n.tb, how(r))
		n.door.target.Store(nil)
	}
}

// Freeze holds back all traffic to and from the node, and closes no connection.
func (n *Node) Freeze() { n.door.network.freeze(n.door, true) }

// Thaw ends Freeze.
func (n *Node) Thaw() { n.door.network.freeze(n.door, false) }

// Hide holds back, or lets go, all traffic between the node and clients.
func (n *Node) Hide(hidden bool) {
	n.door.network.change(func() { n.door.network.hidden[n.door.ip] = hidden })
}

// Deafen holds back, or lets go, what clients send to the node.
func (n *Node) Deafen(deaf bool) {
	n.door.network.change(func() { n.door.network.deaf[n.door.ip] = deaf })
}

// Isolate holds back, or lets go, all traffic between the node and other nodes.
func (n *Node) Isolate(isolated bool) {
	n.door.network.change(func() { n.door.network.isolated[n.door.ip] = isolated })
}

// Delay makes all traffic to and from the node take at least so long.
func (n *Node) Delay(by time.Duration) {
	n.door.network.change(func() { n.door.network.delays[n.door.ip] = by })
}

// Narrow caps the bytes a second that the node sends.
func (n *Node) Narrow(to rate.Limit) {
	n.door.network.change(func() { n.door.network.links[n.door.ip] = rate.NewLimiter(to, relayBuffer) })
}

// StepClock sets how far the node's wall clock is from the truth.
func (n *Node) StepClock(by time.Duration) { n.step.Store(int64(by)) }

// Log returns all that the node has logged.
func (n *Node) Log() string {
	n.log.mu.Lock()
	defer n.log.mu.Unlock()
	return n.log.buffer.String()
}

type lockedBuffer struct {
	mu     sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.buffer.Write(p)
}

// Replace gives a stopped node other credentials, which know its old certificate to be revoked. It returns the fingerprint of that.
func (n *Node) Replace(id *identity.Identity) string {
	old := n.identity.Self().Fingerprint
	id.SetRevoked(func(fingerprint string) bool { return fingerprint == old })
	n.identity = id
	return old
}
