package ledger_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

func TestTheArchiveConfirmsASurvivorsLastVerdict(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s, tape := startShipping(t, 3), vfs.NewMem()
		s.save("ann")
		time.Sleep(mostLost)
		leader, followers := s.Roles()
		followers[1].Kill()
		s.save("bob")
		putBack := copyMachines(followers[0]) // It has yet to write that the verdict is committed.
		time.Sleep(mostLost)
		s.Client().Close()
		leader.Kill()
		putBack()

		taken, err := backup.TakeSurvivors(t.Context(), s.NewClient(identity.Ledger), tape, "/backup", s.archive, quietly)
		require.NoError(t, err)
		require.Zero(t, taken.Unconfirmed)

		short, err := backup.ShortfallOf(t.Context(), tape, "/backup", nil, nil)
		require.NoError(t, err)
		require.True(t, short.UnreadArchive.Used, "a restore that is given no archive must name the ledger's")
	})
}

func TestARestoreSetsAsideWhatAProofGaveUp(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster, coordinator := startListed(t, version.Newest, vfs.NewMem())
		leader, followers := cluster.Roles()
		direct := ledger.NewClient(cluster.Authority.Issue(identity.Coordinator, "other"), []string{leader.Addr})
		_, err := direct.Head(patient(t), "north")
		require.NoError(t, err)
		p, putBack := proposal(coordinator, "north", "bob"), copyMachines(followers[0])
		leader.Part(followers[1], true)
		followers[0].Part(followers[1], true)
		save(t, direct, p) // It stands for a reply that never arrived.
		direct.Close()
		leader.Kill()
		putBack()
		followers[0].Part(followers[1], false)
		save(t, coordinator, proposal(coordinator, "north", "cy"))
		require.EqualValues(t, 3, save(t, coordinator, p).Seq)
		ledgertest.PowerCut(0, followers...)
		leader.Start()
		witness := cluster.NewClient(identity.Coordinator) // makes the survivor apply again what it had applied
		witness.Require(direct.Mark())
		time.Sleep(3 * time.Second)

		tape := vfs.NewMem()
		_, err = backup.TakeSurvivors(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
		require.NoError(t, err)
		leader.Wipe()
		restored, err := restore(t, tape, leader)
		require.NoError(t, err)
		require.EqualValues(t, 1, restored.Verdicts)
		require.Equal(t, 1, restored.SetAside)
	})
}

// One coordinator's last mark from before a proof says nothing of what another had returned by then.
func TestARestoreKeepsAppliedVerdictsUnlessEveryCoordinatorsMarksDisownThem(t *testing.T) {
	for name, replaced := range map[string]bool{"their coordinator is lost": false, "it has only later marks": true} {
		simtest.Run(t, name, func(t *testing.T) {
			cluster, coordinator := startListed(t, version.Newest, vfs.NewMem())
			leader, followers := cluster.Roles()
			other := cluster.Authority.Issue(identity.Coordinator, "other")
			lost := ledger.NewClient(other, []string{leader.Addr})
			time.Sleep(50 * time.Millisecond) // to fall between two check-ins, so that the first coordinator keeps its old mark
			save(t, lost, proposal(coordinator, "north", "bob"))
			lost.Close()
			ledgertest.PowerCut(100, leader, followers[0])
			followers[0].Start()
			save(t, coordinator, proposal(coordinator, "north", "cy"))
			if replaced {
				fresh := ledger.NewClient(other, []string{leader.Addr, followers[0].Addr, followers[1].Addr})
				defer fresh.Close()
				_, err := fresh.Head(patient(t), "north")
				require.NoError(t, err)
			}
			ledgertest.PowerCut(0, followers...)
			leader.Coordinators = []string{"client", "other"}
			leader.Start()
			cluster.NewClient(identity.Coordinator).Require(lost.Mark()) // makes the survivor apply again what it had applied
			time.Sleep(3 * time.Second)

			tape := vfs.NewMem()
			taken, err := backup.TakeSurvivors(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
			require.NoError(t, err)
			leader.Wipe()
			restored, err := restore(t, tape, leader)
			require.NoError(t, err)
			require.EqualValues(t, 2, restored.Verdicts)
			require.Equal(t, []string{"other"}, taken.Unheard)
		})
	}
}
