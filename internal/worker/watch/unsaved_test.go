package watch

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
)

// saveLongList saves a list of several parts, and calls meanwhile once the first is saved.
func (r *rig) saveLongList(list []api.Server, meanwhile func()) {
	require.Error(r.t, catalog.New(&breaking{r.store, 1}).Update(r.t.Context(), func(tx *catalog.Tx) error {
		c, err := r.newChange(r.t.Context(), tx, cobalt)
		require.NoError(r.t, err)
		for _, each := range list {
			_, err = c.put(each)
			require.NoError(r.t, err)
		}
		return c.finish()
	}))
	require.NoError(r.t, r.Catalog.Load(r.t.Context()))
	meanwhile()
	rest := &finisher{Service: r.Service}
	for range 2 {
		require.NoError(r.t, rest.tick(r.t.Context()))
	}
}

// endingWith returns a long list whose last server is one with the label acme.
func (r *rig) endingWith(name string, edit func(*api.Server)) []api.Server {
	last := api.Server{Name: name, Placement: denver, Key: r.key(name).Public().String()}
	last.Labels = []string{"acme"}
	edit(&last)
	return append(listOf(3*partSize, 0), last)
}

func nudge(s *api.Server) { s.Position.Lat += 0.0001 }

func TestAMoveReachesTheFeedWhileALongListIsBeingSaved(t *testing.T) {
	for _, listed := range []string{"a", "another"} {
		r, cursor := newRig(t), ""
		r.enrol("a")
		r.check("a", honest)
		require.Empty(t, r.news(&cursor, r.Service))
		r.saveLongList(r.endingWith(listed, nudge), func() {
			r.rounds(7, map[string]attempt{"a": honest}, 0)
			require.Equal(t, api.Rejected, r.check("a", casper))
			require.Regexp(t, `(?m)^a\b.*outside`, strings.Join(r.news(&cursor, r.Service), "\n"))
		})
		require.Equal(t, "outside", r.state("a"))
	}
}

func TestChecksThatALongListOvertakesAreNoVerdictUnderItsTermsAndNoIncident(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("z")
	r.check("z", honest)
	r.saveLongList(r.endingWith("z", nudge), func() { r.rounds(10, map[string]attempt{"z": honest}, 0) })
	r.check("z", honest)
	r.serve(interval)
	statement := r.stated("acme", fromMs)
	require.Empty(t, statement.Incidents)
	require.Equal(t, map[api.ServerState]int64{api.StateSilent: 10 * interval.Milliseconds(), api.StateConfirmed: interval.Milliseconds()}, statement.StateMs)
}

func TestALongListEndsNoSilence(t *testing.T) {
	r := newRig(t)
	r.enrol("z")
	r.check("z", honest)
	r.serve(3 * interval)
	r.saveLongList(r.endingWith("z", nudge), func() {
		r.serve(5 * interval)
		require.Equal(t, "silent stopped", r.state("z"))
	})
	require.Equal(t, "silent stopped", r.state("z"))
}

func TestAMoveBetweenTwoDistantCensusesIsToldOnce(t *testing.T) {
	r, cursor := newRig(t), ""
	r.enrol("a")
	r.check("a", honest)
	require.Empty(t, r.news(&cursor, r.Service))
	r.serve(interval)
	r.check("a", casper)
	r.serve(interval)
	r.check("a", honest)
	told := r.news(&cursor, r.Service)
	require.Len(t, told, 2)
	require.Contains(t, told[0], "outside")
	require.Contains(t, told[1], "confirmed")
	r.serve(interval)
	require.Empty(t, r.news(&cursor, r.coordinator()))
	require.Empty(t, r.news(&cursor, r.Service))
}
