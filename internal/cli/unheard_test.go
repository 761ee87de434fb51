package cli

import (
	"bytes"
	"errors"
	"log/slog"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/notefile"
	"regioncheck/internal/ledger/replica"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/protocol/wire"
)

// A blackout is a site that lost power just after c1 had returned a verdict. The leader is gone, the followers are back, and c1 is off.
type blackout struct {
	*ledgertest.Cluster
	t         *testing.T
	operator  *ledger.Client
	followers []string
	returned  ledger.Saved
	disk      *vfs.MemFS // c1's
}

// newBlackout leaves the verdict on one follower, or on both. Neither has its note of the commit, as if those had been put back.
func newBlackout(t *testing.T, onBoth bool) *blackout {
	t.Helper()
	return blackoutWith(t, onBoth, (*ledgertest.Node).ForgetCommit)
}

// blackoutWith calls whileOff for each follower.
func blackoutWith(t *testing.T, onBoth bool, whileOff func(*ledgertest.Node)) *blackout {
	t.Helper()
	b := &blackout{Cluster: ledgertest.Start(t, 3), t: t, disk: vfs.NewMem()}
	leader, followers := b.Roles()
	b.Client().Close()
	c1, stop := b.coordinator(b.disk)
	_, err := c1.Head(t.Context(), "north")
	require.NoError(t, err)
	if !onBoth {
		followers[1].Kill()
	}
	b.returned, err = c1.Save(t.Context(), ledger.Proposal{
		ID: wire.ChallengeID{1}, Tenant: "north", Subject: "ann", Epoch: ledgertest.Now(c1).Epoch, ExpiresMs: math.MaxInt64, Body: []byte("verdict"),
	})
	require.NoError(t, err)
	time.Sleep(10 * time.Millisecond)
	ledgertest.PowerCut(0, leader, followers[0], followers[1])
	stop()
	for _, n := range followers {
		n.Coordinators, b.followers = []string{"c1"}, append(b.followers, n.Name)
		whileOff(n)
		n.Start()
	}
	b.operator = b.NewClient(identity.Ledger)
	time.Sleep(time.Second)
	return b
}

func (b *blackout) coordinator(disk vfs.FS) (c *ledger.Client, stop func()) {
	return b.start("c1", disk)
}

func (b *blackout) start(name string, disk vfs.FS) (c *ledger.Client, stop func()) {
	c = ledger.NewClient(b.Authority.Issue(identity.Coordinator, name), b.Addrs())
	stopKeeping, err := c.KeepMarks(disk, "/"+ledger.MarksFile, slog.Default())
	require.NoError(b.t, err)
	stop = func() {
		stopKeeping()
		c.Close()
	}
	b.t.Cleanup(stop)
	return c, stop
}

func (b *blackout) force(without ...string) error {
	return force(b.t.Context(), b.operator, b.followers, without)
}

func (b *blackout) hasTheVerdict() bool {
	_, found, err := b.NewClient(identity.Coordinator).Find(b.t.Context(), b.returned.ID)
	require.NoError(b.t, err)
	return found
}

func TestAForceWaitsForTheCoordinatorThatReturnedAVerdict(t *testing.T) {
	simtest.Run(t, "until it starts", func(t *testing.T) {
		b := newBlackout(t, false)
		require.ErrorContains(t, b.force(), "--without-coordinator c1")
		require.ErrorContains(t, b.force("c2"), "--without-coordinator c1")
		_, stop := b.coordinator(vfs.NewMem())
		require.ErrorContains(t, b.force(), "--without-coordinator c1", "it has none of its marks")
		stop()
		b.coordinator(b.disk)
		require.NoError(t, b.force())
		require.True(t, b.hasTheVerdict())
	})
	simtest.Run(t, "whose marks are not damaged", func(t *testing.T) {
		b := newBlackout(t, false)
		marks, err := disklog.ReadFile(b.disk, "/"+ledger.MarksFile)
		require.NoError(t, err)
		byWrites := func(a, b []byte) int { return bytes.Compare(a[4:12], b[4:12]) }
		newest := slices.MaxFunc(slices.Collect(slices.Chunk(marks, len(marks)/2)), byWrites)
		newest[20] ^= 1
		require.NoError(t, disklog.WriteFile(b.disk, "/"+ledger.MarksFile, marks))
		for range 2 { // The first run writes over the damage.
			_, stop := b.coordinator(b.disk)
			require.ErrorContains(t, b.force(), "--without-coordinator c1")
			stop()
		}
	})
	simtest.Run(t, "or is given up", func(t *testing.T) {
		b := newBlackout(t, false)
		require.NoError(t, b.force("c1"))
		require.False(t, b.hasTheVerdict())
	})
	simtest.Run(t, "unless a replica has noted the commit", func(t *testing.T) {
		b := blackoutWith(t, false, func(*ledgertest.Node) {})
		require.NoError(t, b.force())
		require.True(t, b.hasTheVerdict())
	})
	simtest.Run(t, "unless a majority has the verdict", func(t *testing.T) {
		b := newBlackout(t, true)
		require.NoError(t, b.force())
		require.True(t, b.hasTheVerdict())
	})
}

func TestARestoreWaitsForTheCoordinatorThatReturnedAVerdict(t *testing.T) {
	simtest.Test(t, testARestoreWaitsForTheCoordinatorThatReturnedAVerdict)
}

func testARestoreWaitsForTheCoordinatorThatReturnedAVerdict(t *testing.T) {
	b, tape := newBlackout(t, false), t.TempDir()
	restore := func(without ...string) error {
		_, err := backup.Take(t.Context(), b.operator, vfs.Default, tape, nil, func(_, _ uint64) {})
		require.NoError(t, err)
		return (&lossFlags{accept: true, without: without}).checkHeard(tape)
	}
	require.ErrorContains(t, restore(), "--without-coordinator c1")
	require.NoError(t, restore("c1"))
	b.coordinator(b.disk)
	require.NoError(t, restore())
}

func TestAForceFailsBesideALostMajorityThoughNoReplicaIsWaiting(t *testing.T) {
	t.Parallel()
	_, err := stuckAmong([]ledger.Member{{Name: "l1", Up: true}, {Name: "l2"}, {Name: "l3"}})
	require.ErrorContains(t, err, "fewer than a majority")
	stuck, err := stuckAmong([]ledger.Member{{Name: "l1", Up: true, Leads: true}, {Name: "l2", Up: true, Led: true}, {Name: "l3"}})
	require.NoError(t, err)
	require.Empty(t, stuck)
}

// The first follower is down while c1 returns a verdict. Then the other two replicas lose their disks.
func TestASurvivorThatIsBehindACoordinatorNamesTheLoss(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		b := &blackout{Cluster: ledgertest.Start(t, 3), t: t, disk: vfs.NewMem()}
		leader, followers := b.Roles()
		survivor, emptied := followers[0], followers[1]
		b.Client().Close()
		c1, stop := b.coordinator(b.disk)
		_, err := c1.Head(t.Context(), "north")
		require.NoError(t, err)
		time.Sleep(time.Second)
		survivor.Kill()
		_, err = c1.Save(t.Context(), ledger.Proposal{
			ID: wire.ChallengeID{1}, Tenant: "north", Subject: "ann", Epoch: ledgertest.Now(c1).Epoch, ExpiresMs: math.MaxInt64, Body: []byte("verdict"),
		})
		require.NoError(t, err)
		leader.Kill()
		emptied.Wipe()
		stop()
		survivor.Coordinators = []string{"c1"}
		survivor.Start()
		operator, tape := b.NewClient(identity.Ledger), t.TempDir()
		advice := func() string {
			_, err := backup.TakeSurvivors(t.Context(), operator, vfs.Default, tape, nil, func(_, _ uint64) {})
			require.NoError(t, err)
			short, err := backup.ShortfallOf(t.Context(), vfs.Default, tape, nil, nil)
			require.NoError(t, err)
			return strings.Join((&lossFlags{short: short}).shortfallAdvice(), "\n")
		}
		require.Contains(t, advice(), "had not heard them: c1")
		b.coordinator(b.disk)
		require.Contains(t, advice(), "A coordinator was given entries that the backup lacks")

		emptied.Start()
		time.Sleep(time.Second)
		losses, err := operator.ForeseeForce(t.Context())
		require.NoError(t, err)
		require.Positive(t, losses.Lacked.Index)
	})
}

func TestASurvivorThatHasEveryMarkNamesNoLoss(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		b, tape := newBlackout(t, false), t.TempDir()
		b.coordinator(b.disk)
		_, err := backup.TakeSurvivors(t.Context(), b.operator, vfs.Default, tape, nil, func(_, _ uint64) {})
		require.NoError(t, err)
		short, err := backup.ShortfallOf(t.Context(), vfs.Default, tape, nil, nil)
		require.NoError(t, err)
		require.Zero(t, short)
		losses, err := b.operator.ForeseeForce(t.Context())
		require.NoError(t, err)
		require.Zero(t, losses)
	})
}

func TestOnlyABackupThatEndsBeforeTheReplicasNoteNamesALoss(t *testing.T) {
	folder, noted := t.TempDir(), entry.Position{Term: 5, Index: 100}
	note, err := notefile.Open(vfs.Default, filepath.Join(folder, replica.CommitFile), 1, slog.Default(), nil)
	require.NoError(t, err)
	require.NoError(t, errors.Join(note.Write(codec.AppendUvarints(nil, noted.Term, noted.Index)), note.Close()))
	for end, lines := range map[entry.Position]int{{Term: 5, Index: 99}: 1, noted: 0, {Term: 5, Index: 101}: 0, {Term: 4, Index: 200}: 1} {
		advice, err := wentOnAdvice("l1", folder, end)
		require.NoError(t, err)
		require.Len(t, advice, lines, "%v", end)
	}
}
