package enrol

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
)

func TestWhatTheSurveyFoundBelongsToOneMachineInOnePlace(t *testing.T) {
	type change func(*catalog.Tx, Node) error
	edit := func(how func(*api.NodeSpec)) change {
		return func(tx *catalog.Tx, node Node) error {
			how(&node.Spec)
			return Edit(tx, node.Spec)
		}
	}
	rekey := func(ousts bool) change {
		return func(tx *catalog.Tx, node Node) error {
			node.PublicKey = append(make([]byte, 31), 1)
			return new(Registry).putWithKey(tx, node, ousts)
		}
	}
	for name, c := range map[string]struct {
		change
		ifActive, ifSetAside catalog.Standing
		disputes             int
	}{
		"a new key":       {rekey(false), catalog.Active, catalog.SetAside, 1},
		"a new machine":   {rekey(true), catalog.Probation, catalog.SetAside, 0},
		"a new host":      {edit(func(s *api.NodeSpec) { s.Address = "192.0.2.2:7402" }), catalog.Probation, catalog.SetAside, 1},
		"a new port":      {edit(func(s *api.NodeSpec) { s.Address = "192.0.2.1:7403" }), catalog.Active, catalog.SetAside, 1},
		"a smaller error": {edit(func(s *api.NodeSpec) { s.ErrorKm = 5 }), catalog.Probation, catalog.SetAside, 1},
		"a new position":  {edit(func(s *api.NodeSpec) { s.Position.Lat = 45 }), catalog.Probation, catalog.Probation, 1},
	} {
		for before, want := range map[catalog.Standing]catalog.Standing{catalog.Active: c.ifActive, catalog.SetAside: c.ifSetAside} {
			fleet := catalog.New(catalogtest.New())
			node := Node{PublicKey: make([]byte, 32), Spec: api.NodeSpec{
				Name: "den-1", Role: "verifier", Address: "192.0.2.1:7402", Metro: "Denver", Position: api.Point{Lat: 39.7, Lon: -105}, ErrorKm: 10,
			}}
			require.NoError(t, fleet.Update(t.Context(), func(tx *catalog.Tx) error {
				catalog.Cluster.Put(tx, catalog.SettingsID, catalog.Settings{})
				putFounders(tx, []Node{node}, &catalog.Settings{})
				return nil
			}))
			require.NoError(t, fleet.Update(t.Context(), func(tx *catalog.Tx) error {
				v, _ := catalog.Verifiers.Read(tx, "den-1")
				v.Standing = before
				catalog.Verifiers.Put(tx, "den-1", v)
				catalog.Disputes.Put(tx, "cos-1/den-1", catalog.Dispute{Timer: "cos-1", Prover: "den-1"})
				return nil
			}))
			require.NoError(t, fleet.Update(t.Context(), func(tx *catalog.Tx) error { return c.change(tx, node) }))
			v, _ := catalog.Verifiers.Get(fleet.Snapshot(), "den-1")
			assert.Equal(t, want, v.Standing, "%s, from %s", name, before)
			assert.Equal(t, c.disputes, catalog.Disputes.Count(fleet.Snapshot(), ""), name)
		}
	}
}
