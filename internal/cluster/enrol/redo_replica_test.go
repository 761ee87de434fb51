package enrol_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/ledger"
)

func TestALateListEndsAReplicaOnlyOnceTheLedgerCanSpareIt(t *testing.T) {
	withOffice(t, func(t *testing.T, o office) {
		t.Helper()
		for _, name := range []string{"l2", "l3"} {
			o.join(api.Invitation{Node: api.NodeSpec{Name: name, Role: "ledger", Address: name + ".example.com:7400"}})
		}
		status := ledger.Status{Members: []ledger.Member{{Name: "l1"}, {Name: "l2", Up: true}, {Name: "l3", Up: true}}}
		o.Replicas = func(context.Context) (ledger.Status, error) { return status, nil }
		enrolled := func(name string) bool {
			_, found := enrol.Nodes.Get(o.current(), name)
			return found
		}
		deliver := o.store.Lose(t, func() {
			o.remove("l2")
			o.remove("l3")
		})
		for _, name := range []string{"l2", "l3"} { // The list's copies then do not apply, as none of an archive's do.
			o.change(func(tx *catalog.Tx) error { return enrol.Rotate(tx, name) })
		}
		deliver()

		require.ErrorContains(t, o.redo(), "no majority")
		require.True(t, enrolled("l2") && enrolled("l3"))
		require.Len(t, o.current().ToRedo(), 2)

		status.Members[0].Up = true
		require.ErrorContains(t, o.redo(), "no majority")
		require.False(t, enrolled("l2"))
		require.True(t, enrolled("l3"), "l2 still answers, and must not count")
	})
}
