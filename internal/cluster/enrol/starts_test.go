package enrol

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
)

func TestTwoStartsOnOneCopyOfAFolderAreNoticed(t *testing.T) {
	r := &Registry{Catalog: catalog.New(catalogtest.New())}
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		Nodes.Put(tx, "l1", Node{Spec: api.NodeSpec{Name: "l1", Role: "ledger"}})
		return nil
	}))
	for _, step := range []struct {
		Start
		loses bool
	}{
		{Start{"first", "a"}, false},
		{Start{"first", "a"}, false},
		{Start{"second", "a"}, true},
		{Start{"second", "a"}, true},
		{Start{"third", "b"}, false},
		{Start{}, false},
		{Start{"fourth", "a"}, false},
	} {
		r.noteStart(t.Context(), "l1", ReportIn(queryOf(t, Report{Start: step.Start})).Start)
		require.Equal(t, step.loses, LosesNotes(r.Catalog.Snapshot(), "l1"), "%+v", step)
	}
}

func queryOf(t *testing.T, report Report) url.Values {
	t.Helper()
	query, err := url.ParseQuery(report.Query())
	require.NoError(t, err)
	return query
}

func TestAVerifierThatBeatsIsNotTakenForNeverStartedWhenOthersCheckInFirst(t *testing.T) {
	r := &Registry{Catalog: catalog.New(catalogtest.New()), Beats: func(name string) bool { return name != "v6" }}
	names := []string{"v1", "v2", "v3", "v4", "v5", "v6"}
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		for _, name := range names {
			Nodes.Put(tx, name, Node{Spec: api.NodeSpec{Name: name, Role: "verifier"}})
		}
		return nil
	}))
	for _, name := range names[:5] {
		r.noteStart(t.Context(), name, Start{"first", "a"})
		require.Equal(t, []string{"v6"}, NeverStarted(r.Catalog.Snapshot(), names))
		require.False(t, LosesNotes(r.Catalog.Snapshot(), name))
	}
	r.noteStart(t.Context(), "v5", Start{"second", "a"})
	require.True(t, LosesNotes(r.Catalog.Snapshot(), "v5"), "its own account was not recorded")
}
