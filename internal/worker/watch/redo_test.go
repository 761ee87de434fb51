package watch

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/record/recordtest"
)

func (r *rig) redo() (enrolled []string) {
	_, err := r.Catalog.Sync(r.t.Context())
	require.NoError(r.t, err)
	require.NoError(r.t, r.Redo(r.t.Context()))
	require.Empty(r.t, r.Catalog.Snapshot().ToRedo())
	return slices.Sorted(maps.Keys(serversOf(r.Catalog.Snapshot(), cobalt)))
}

func TestNoRecoveryGivesAnAgentsKeyItsPowerBack(t *testing.T) {
	r := newRig(t)
	var many []string
	for n := range 2 * partSize {
		many = append(many, fmt.Sprint("many-", n))
	}
	r.enrol(append(many, "removed", "rekeyed", "edited", "returned")...)
	deliver := r.store.Lose(t, func() {
		_, err := r.tenant.RemoveServers(t.Context(), append(many, "removed", "returned"))
		require.NoError(t, err)
		r.change("rekeyed", api.ServerChange{Key: recordtest.NewSigner(t).Public().String()})
		r.change("edited", api.ServerChange{Site: "Boulder"})
	})
	r.serve(time.Minute)
	r.change("removed", api.ServerChange{Site: "Boulder"})
	r.remove("returned")
	r.enrol("returned")
	deliver()
	require.Equal(t, []string{"edited", "returned"}, r.redo())
}

func TestALateListRevokesAJoinTokenThatHasBeenUsedSince(t *testing.T) {
	r := newRig(t)
	token, err := r.tenant.CreateFleetToken(t.Context(), api.NewFleetToken{Placement: &denver, Uses: 5})
	require.NoError(t, err)
	join := func(name string) error {
		_, err := r.stranger.JoinFleet(t.Context(), api.FleetJoin{Tenant: cobalt, Token: token.Secret, Name: name, Key: r.key(name).Public().String()})
		return err
	}
	deliver := r.store.Lose(t, func() {
		_, err := r.tenant.RevokeFleetToken(t.Context(), token.ID)
		require.NoError(t, err)
	})
	require.NoError(t, join("a"))
	deliver()
	r.redo()
	require.ErrorContains(t, join("b"), "revoked")
}

func TestARecoveryEndsEveryJoinToken(t *testing.T) {
	r := newRig(t)
	join := func(token api.FleetToken, name string) error {
		_, err := r.stranger.JoinFleet(t.Context(), api.FleetJoin{Tenant: cobalt, Token: token.Secret, Name: name, Key: r.key(name).Public().String()})
		return err
	}
	token, err := r.tenant.CreateFleetToken(t.Context(), api.NewFleetToken{Placement: &denver, Uses: 1})
	require.NoError(t, err)
	r.store.Lose(t, func() { require.NoError(t, join(token, "a")) })
	r.store.Recover()
	require.ErrorContains(t, join(token, "b"), "older than a restore")
	token, err = r.tenant.CreateFleetToken(t.Context(), api.NewFleetToken{Placement: &denver, Uses: 1})
	require.NoError(t, err)
	require.NoError(t, join(token, "b"))
}
