package ledger_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

// The logs are then just as if the verdict had been stranded.
func TestALeaderKeepsItsLastVerdictThroughARollbackOfItsFollowers(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		c := cluster.Client()
		save(t, c, proposal(c, "north", "ann"))
		leader, followers := cluster.Roles()
		putBack := copyMachines(followers...)
		last := save(t, c, proposal(c, "north", "bob"))
		c.Close()
		ledgertest.PowerCut(0, leader)
		putBack()
		leader.Start()
		again, found, err := cluster.NewClient(identity.Coordinator).Find(patient(t), last.ID)
		require.NoError(t, err)
		require.True(t, found)
		require.Equal(t, last.Seq, again.Seq)
	})
}

// Nothing in the leader's folders then says that the verdict was committed, and its log has the only copy.
func TestALeaderWhoseNotesArePutBackKeepsAReturnedVerdict(t *testing.T) {
	for name, midSave := range map[string]bool{"from before the save": false, "from between its write and its commit": true} {
		simtest.Run(t, name, func(t *testing.T) {
			cluster := ledgertest.Start(t, 3)
			c := cluster.Client()
			save(t, c, proposal(c, "north", "ann"))
			leader, followers := cluster.Roles()
			putBack, notes := copyMachines(followers...), make(chan *vfs.MemFS, 1)
			copyNotes := func() { notes <- leader.Credentials.CrashClone(vfs.CrashCloneCfg{}) }
			if midSave {
				for _, n := range followers {
					n.CredentialsSync.Store(int64(40 * time.Millisecond))
				}
				time.AfterFunc(20*time.Millisecond, copyNotes)
			} else {
				copyNotes()
			}
			last := save(t, c, proposal(c, "north", "bob"))
			require.Len(t, notes, 1)
			c.Close()
			ledgertest.PowerCut(0, leader)
			leader.Credentials = <-notes
			putBack()
			leader.Start()
			again, found, err := cluster.NewClient(identity.Coordinator).Find(patient(t), last.ID)
			require.NoError(t, err)
			require.True(t, found)
			require.Equal(t, last.Seq, again.Seq)
		})
	}
}
