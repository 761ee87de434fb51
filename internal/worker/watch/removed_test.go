package watch

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/apitest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/worker/watch/state"
)

func TestARejectionJustAfterARemovalIsKeptHoweverManyOthersAre(t *testing.T) {
	r := newRig(t)
	r.enrol("a", "b")
	require.NoError(t, r.follow(t.Context(), cobalt, func(f *fold, _ ledger.Head) error {
		for i := range mostMemories {
			f.Memories.Set(strconv.Itoa(i), &state.Server{RemovedMs: 1, Proofs: state.Proofs{{Kind: state.Outside}}})
		}
		return nil
	}))
	late := casper
	late.terms = r.asked("a")
	r.remove("a")
	r.serve(interval) // The servers are compared meanwhile.
	require.Equal(t, api.Rejected, r.check("a", late))
	r.enrol("a")
	status, err := r.status(t.Context(), cobalt)
	require.NoError(t, err)
	require.Greater(t, r.follower(cobalt).Memories.Len(), mostMemories)
	require.Equal(t, api.StateOutside, status.Servers[0].State)
}

func TestNoServerIsAddedWhileTooManyRemovedOnesHaveEvidence(t *testing.T) {
	r := newRig(t)
	r.enrol("a", "b", "c")
	r.check("a", casper)
	r.remove("a")
	require.NoError(t, r.storeNow(t.Context(), cobalt))
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		last, _ := seals.Read(tx, cobalt)
		require.Equal(t, 1, last.Removed)
		last.Removed += mostRemembered
		seals.Put(tx, cobalt, last)
		return nil
	}))
	_, err := r.tenant.Enrol(t.Context(), []api.Server{{Name: "d", Placement: denver}})
	apitest.RequireProblem(t, err, api.CodeConflict, "erase some")
	r.change("b", api.ServerChange{IntervalSeconds: 30})
	r.remove("c")
}
