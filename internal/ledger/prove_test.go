package ledger_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/protocol/tree"
)

func TestATreeOutlivesItsReplicasAndShowsWhatARestoreLost(t *testing.T) {
	simtest.Test(t, testATreeOutlivesItsReplicasAndShowsWhatARestoreLost)
}

func testATreeOutlivesItsReplicasAndShowsWhatARestoreLost(t *testing.T) {
	archive := new(packtest.Archive)
	cluster := startPacking(t, 3, archive)
	c, tape := cluster.Client(), vfs.NewMem()
	prove := func(q ledger.ProofQuery) ledger.Proofs {
		q.Tenant = "north"
		proofs, err := c.Prove(patient(t), q)
		require.NoError(t, err)
		return proofs
	}
	grow := func() tree.Head {
		return prove(ledger.ProofQuery{Frontier: save(t, c, proposal(c, "north", "ann")).Seq}).Frontier.Head()
	}
	extends := func(head, old tree.Head) bool {
		return head.Extends(old, prove(ledger.ProofQuery{Size: head.Size, Old: old.Size}).Consistency)
	}
	grow()
	packed := grow()
	outgrow(t, cluster)
	for _, n := range cluster.Nodes { // Each then has the tree only from another's snapshot.
		n.Wipe()
		n.Start()
		cluster.AwaitReady()
	}
	backedUp := grow()
	require.True(t, extends(backedUp, packed))
	_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", archive, quietly)
	require.NoError(t, err)
	lost := grow()

	for _, n := range cluster.Nodes {
		n.Wipe()
	}
	_, err = restore(t, tape, cluster.Nodes[0])
	require.NoError(t, err)
	cluster.Nodes[0].Start()
	cluster.AwaitReady()
	grow()
	outgrow(t, cluster)
	head := grow()
	require.EqualValues(t, 5, head.Size)
	require.Equal(t, []bool{true, true, false}, []bool{extends(head, packed), extends(head, backedUp), extends(head, lost)})
	for i, v := range audit(t, c) {
		found := prove(ledger.ProofQuery{Size: head.Size, Seqs: []uint64{v.Seq}}).Inclusions[0]
		require.True(t, head.Includes(tree.Leaf{Seq: v.Seq, Chain: v.Chain}, uint64(i), found.Hashes))
	}
	_, err = c.Prove(patient(t), ledger.ProofQuery{Tenant: "north", Size: head.Size, Seqs: []uint64{lost.Size}})
	require.ErrorIs(t, err, tree.ErrUnprovable)
}
