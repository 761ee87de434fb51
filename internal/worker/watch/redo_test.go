package watch

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/agent"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/worker/removal"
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
	r.enrol(append(many, "removed", "rekeyed", "untouched", "returned")...)
	deliver := r.store.Lose(t, func() {
		_, err := r.tenant.RemoveServers(t.Context(), append(many, "removed", "returned"))
		require.NoError(t, err)
		r.change("rekeyed", api.ServerChange{Key: recordtest.NewSigner(t).Public().String()})
	})
	r.serve(time.Minute)
	r.change("removed", api.ServerChange{Site: "Boulder"})
	for _, lat := range []float64{39.1, 39.2} { // Each begins an enrolment, under the key that it had.
		r.change("rekeyed", api.ServerChange{Position: &api.Point{Lat: lat, Lon: -105}})
	}
	r.remove("returned")
	r.enrol("returned")
	deliver()
	require.Equal(t, []string{"returned", "untouched"}, r.redo())
	require.Len(t, r.lost(), 1, "the server with another key is named, and no removed one")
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

func TestARemovalIsMadeAgainWhateverKeyTheServerHasBeenLeftWith(t *testing.T) {
	r := newRig(t)
	join := func(name, key string) {
		token, err := r.tenant.CreateFleetToken(t.Context(), api.NewFleetToken{Uses: 1})
		require.NoError(t, err)
		_, err = r.stranger.JoinFleet(t.Context(), api.FleetJoin{Tenant: cobalt, Token: token.Secret, Name: name, Key: r.key(key).Public().String()})
		require.NoError(t, err)
	}
	names := []string{"keyless", "rejoined", "stays"}
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		c, err := r.newChange(t.Context(), tx, cobalt)
		require.NoError(t, err)
		for _, name := range names {
			_, err := c.put(api.Server{Name: name, Placement: denver})
			require.NoError(t, err)
		}
		return c.finish()
	}))
	deliver := r.store.Lose(t, func() {
		for _, name := range names {
			join(name, name)
		}
		r.remove("keyless")
		r.remove("rejoined")
	})
	join("rejoined", "another")
	deliver()
	require.Equal(t, []string{"stays"}, r.redo())
}

func TestAnErasureIsMadeAgainThoughItsServersRemovalIsNot(t *testing.T) {
	r := newRig(t)
	r.enrol("erased", "stays")
	r.serve(time.Minute)
	r.store.Lose(t, func() {
		require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
			erasure := ledger.Removal{ID: "1", Tenant: cobalt, Subject: entry.SubjectHash(cobalt, "erased"), AtMs: r.NowMs()}
			catalog.Redo[ledger.Removal]("erasedserver").List(tx, erasure, "erased a server")
			watchers.Put(tx, cobalt, struct{}{})
			return nil
		}))
	})()
	r.serve(time.Minute)
	r.change("erased", api.ServerChange{Position: &api.Point{Lat: 39.1, Lon: -105}})
	_, err := r.Catalog.Sync(t.Context())
	require.NoError(t, err)
	erasures := &removal.Service{Ledger: removalClock{rig: r}, Catalog: r.Catalog, Forget: r.Forget, Erased: r.Erased}
	_ = erasures.Redo(t.Context()) // The first round only removes it.
	require.NoError(t, erasures.Redo(t.Context()))
	require.Equal(t, []string{"stays"}, r.redo())
	changes, err := r.Catalog.Changes(t.Context(), cobalt, 0)
	require.NoError(t, err)
	var named []string
	for _, change := range changes.Changes {
		named = append(named, change.Name)
	}
	require.Contains(t, named, "stays")
	require.NotContains(t, named, "erased")
}

func (r *rig) lost() []string {
	_, servers := r.Catalog.Snapshot().Lost()
	return servers
}

// outdated names the servers whose asks are refused for a lost edit.
func (r *rig) outdated() (names []string) {
	snapshot, err := r.Catalog.Sync(r.t.Context())
	require.NoError(r.t, err)
	for _, name := range slices.Sorted(maps.Keys(serversOf(snapshot, cobalt))) {
		ask := &api.AgentAsk{Tenant: cobalt, Name: name, ReplyKey: make([]byte, 32)} // It is too old to be served.
		signature := r.key(name).Sign(agent.Signed(ask))
		ask.Signature = signature[:]
		if _, err := r.challenge(r.t.Context(), ask); errors.Is(err, errOutdated) {
			names = append(names, name)
		}
	}
	return names
}

func TestNoRecoveryChecksAServerUnderTermsThatWereReplaced(t *testing.T) {
	r := newRig(t)
	edited := []string{"enrolled-again", "given-up", "repeated"}
	r.enrol(append(edited, "put-back", "untouched")...)
	saved := len(r.store.Saved)
	r.store.Lose(t, func() {
		for _, name := range append(edited, "put-back") {
			r.change(name, api.ServerChange{Site: "Boulder"})
		}
		r.change("put-back", api.ServerChange{Site: denver.Site})
	})()
	for _, txn := range r.store.Saved[saved:] {
		list, err := txn.List()
		require.NoError(t, err)
		require.NotRegexp(t, "Boulder|given-up", fmt.Sprintf("%s", list.Lasting[0].Writes)+list.Lasting[0].What)
	}
	require.Equal(t, edited, r.outdated())
	require.Len(t, r.redo(), 5)
	require.Equal(t, edited, r.outdated())
	require.Len(t, r.lost(), 3)
	require.Contains(t, r.lost()[0], "the server enrolled-again of cobalt")

	r.change("repeated", api.ServerChange{Position: &api.Point{Lat: 39.1, Lon: -105}})
	require.Equal(t, edited, r.outdated(), "another edit says nothing of the one that was lost")
	r.change("repeated", api.ServerChange{Site: "Boulder", Position: &denver.Position})
	r.enrol("enrolled-again")
	r.remove("given-up")
	require.Empty(t, r.outdated())
	require.Empty(t, r.lost())
}

func TestASuspendedServerKeepsItsRecordAndIsNotSilent(t *testing.T) {
	r := newRig(t)
	r.enrol("honest", "abroad", "stopped")
	r.rounds(2, map[string]attempt{"honest": honest, "abroad": casper, "stopped": honest}, 0)
	r.store.Lose(t, func() {
		r.change("honest", api.ServerChange{Site: "Boulder"})
		r.change("abroad", api.ServerChange{Site: "Boulder"})
	})()
	r.redo()
	r.serve(10 * interval)
	require.Equal(t, []string{"abroad", "stopped"}, r.flags())
	require.Equal(t, "unprovable service_outage", r.state("honest"))

	r.change("honest", api.ServerChange{Site: "Boulder"})
	r.serve(5 * interval)
	require.ElementsMatch(t, []string{"abroad", "honest", "stopped"}, r.flags(), "silence counts again")
}

func TestAListThatLeavesOutALostTermDoesNotConfirmTheOldOne(t *testing.T) {
	r := newRig(t)
	names := []string{"changed", "stated"}
	r.enrol(names...)
	r.store.Lose(t, func() {
		for _, name := range names {
			r.change(name, api.ServerChange{Labels: []string{"lost"}})
			r.change(name, api.ServerChange{Site: "Boulder"})
		}
	})()
	r.redo()
	saved := len(r.store.Saved)
	r.enrol(names...)
	require.Equal(t, names, r.outdated())
	require.NotContains(t, fmt.Sprint(r.store.Saved[saved:]), "fleetsuspension", "a list that is enrolled daily must not add to them")

	r.change("changed", api.ServerChange{Labels: []string{"other"}})
	require.Equal(t, names, r.outdated(), "its site is still the old one")
	r.enrol("changed")
	stated := api.Server{Name: "stated", Placement: denver}
	stated.Labels = []string{}
	_, err := r.tenant.Enrol(t.Context(), []api.Server{stated})
	require.NoError(t, err)
	require.Empty(t, r.outdated())
	require.Empty(t, r.lost())
}

func TestAFleetIsSuspendedInParts(t *testing.T) {
	r := newRig(t)
	var list []api.Server
	for n := range 2*partSize + 1 {
		list = append(list, api.Server{Name: fmt.Sprint("s", n), Placement: denver, Key: r.key(fmt.Sprint("s", n)).Public().String()})
	}
	enrolAt := func(site string) {
		for i := range list {
			list[i].Site = site
		}
		_, err := r.tenant.Enrol(t.Context(), list)
		require.NoError(t, err)
	}
	enrolAt("Denver")
	r.store.Lose(t, func() { enrolAt("Boulder") })()
	saved := len(r.store.Saved)
	r.redo()
	require.Len(t, r.store.Saved[saved:], 3)
	require.Len(t, r.outdated(), len(list))
	enrolAt("Boulder")
	require.Empty(t, r.outdated())
}

func TestALaterListEndsASuspensionForAnEditThatWasTakenBack(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	first := r.store.Lose(t, func() { r.change("a", api.ServerChange{Site: "Boulder"}) })
	second := r.store.Lose(t, func() {
		r.change("a", api.ServerChange{Site: "Golden"})
		r.change("a", api.ServerChange{Site: denver.Site})
	})
	first()
	r.redo()
	require.NotEmpty(t, r.outdated())
	second()
	r.redo()
	require.Empty(t, r.outdated())
	require.Empty(t, r.lost())
}

func TestALateListLeavesAServerThatWasEnrolledSince(t *testing.T) {
	r := newRig(t)
	moved := []string{"added-again", "enrolled", "enrolled-and-edited", "only-edited", "untouched"}
	labelled := []string{"labels-given", "labels-left-out", "labels-set-later"}
	r.enrol(slices.Concat(moved, labelled)...)
	deliver := r.store.Lose(t, func() {
		for _, name := range labelled {
			r.change(name, api.ServerChange{Labels: []string{"lost"}})
		}
		for _, name := range slices.Concat(moved, labelled) {
			r.change(name, api.ServerChange{Site: "Boulder"})
		}
	})
	enrolInGolden := func(name string, labels []string) {
		server := api.Server{Name: name, Placement: denver, Key: r.key(name).Public().String()}
		server.Site, server.Labels = "Golden", labels
		_, err := r.tenant.Enrol(t.Context(), []api.Server{server})
		require.NoError(t, err)
	}
	r.remove("added-again")
	for _, name := range []string{"added-again", "enrolled", "enrolled-and-edited", "labels-left-out", "labels-set-later"} {
		enrolInGolden(name, nil)
	}
	enrolInGolden("labels-given", []string{})
	for _, name := range []string{"enrolled-and-edited", "only-edited", "labels-set-later"} {
		r.change(name, api.ServerChange{Labels: []string{"new"}})
	}
	deliver()
	suspended := []string{"labels-left-out", "only-edited", "untouched"}
	require.Equal(t, suspended, r.outdated())
	r.redo()
	require.Equal(t, suspended, r.outdated())
	require.Len(t, r.lost(), len(suspended))
}

func TestALateListLeavesAServerThatWasEnrolledUnchangedSince(t *testing.T) {
	r := newRig(t)
	r.enrol("listed", "unlisted")
	deliver := r.store.Lose(t, func() {
		r.change("listed", api.ServerChange{Site: "Boulder"})
		r.change("unlisted", api.ServerChange{Site: "Boulder"})
	})
	r.store.Recover()
	enrolUnchanged := func() (savedAt uint64) {
		result, err := r.tenant.Enrol(t.Context(), []api.Server{{Name: "listed", Placement: denver, Key: r.key("listed").Public().String()}})
		require.NoError(t, err)
		require.Equal(t, 1, result.Unchanged)
		snapshot, err := r.Catalog.Sync(t.Context())
		require.NoError(t, err)
		return servers.RevisionOf(snapshot, scoped(cobalt, "listed"))
	}
	first := enrolUnchanged()
	require.Equal(t, first, enrolUnchanged(), "only the first is saved")
	deliver()
	r.redo()
	require.Equal(t, []string{"unlisted"}, r.outdated())
}
