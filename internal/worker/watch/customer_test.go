package watch

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/signed"
)

// relabel gives a server some labels, and so many others.
func (r *rig) relabel(name string, others int, labels ...string) error {
	for i := range others {
		labels = append(labels, fmt.Sprint("rival-", i))
	}
	_, err := r.tenant.ChangeServer(r.t.Context(), name, api.ServerChange{Labels: labels})
	return err
}

func refusedWith(t *testing.T, code api.Code, err error) {
	t.Helper()
	var problem *api.Problem
	require.ErrorAs(t, err, &problem)
	assert.Equal(t, code, problem.Code, problem.Detail)
}

func TestACustomersStatusHasOnlyItsServers(t *testing.T) {
	r := newRig(t)
	r.largeFleet = 2 // So the census is kept.
	r.enrol("a-theirs", "own", "shared")
	_, err := r.tenant.ChangeServer(t.Context(), "a-theirs", api.ServerChange{Site: "Secret", Labels: []string{"rival-0"}})
	require.NoError(t, err)
	require.NoError(t, r.relabel("own", 0, "acme"))
	require.NoError(t, r.relabel("shared", 20, "acme"))
	r.check("a-theirs", casper)
	r.check("own", honest)
	r.check("shared", honest)

	status, err := r.acme.FleetStatus(t.Context(), api.FleetQuery{})
	require.NoError(t, err)
	assert.Len(t, status.Servers, 2)
	assert.Equal(t, 2, status.States[api.StateConfirmed])
	assert.Zero(t, status.Flagged+int(status.Seq))
	assert.NotRegexp(t, "rival|theirs|Secret", fmt.Sprint(status))
	hosts, err := r.tenant.FleetStatus(t.Context(), api.FleetQuery{Label: "acme"})
	require.NoError(t, err)
	assert.Equal(t, status, hosts)

	_, err = r.acme.FleetStatus(t.Context(), api.FleetQuery{Site: "Secret"})
	refusedWith(t, api.CodeNotFound, err)
	_, err = r.acme.FleetStatus(t.Context(), api.FleetQuery{Label: "rival-0"})
	refusedWith(t, api.CodeForbidden, err)

	require.NoError(t, r.relabel("shared", 20))
	status, err = r.acme.FleetStatus(t.Context(), api.FleetQuery{})
	require.NoError(t, err)
	assert.Len(t, status.Servers, 1, "the census is older than the edit")
}

func TestACustomersFeedTellsNothingOfTheOthers(t *testing.T) {
	r, hosts := newRig(t), ""
	r.enrol("a-theirs", "shared")
	require.NoError(t, r.relabel("shared", 20, "acme"))
	before, err := r.acme.FleetChanges(t.Context(), api.ChangesFromNow)
	require.NoError(t, err)
	r.check("a-theirs", casper)
	r.check("shared", casper)
	require.Len(t, r.news(&hosts, r.Service), 2)

	own, err := r.acme.FleetChanges(t.Context(), before.Next)
	require.NoError(t, err)
	require.Len(t, own.Changes, 1)
	assert.Equal(t, []string{"acme"}, own.Changes[0].Labels)
	assert.NotContains(t, own.Changes[0].ID, "-", "its place in the page counts the others")
	again, err := r.tenant.FleetChangesOf(t.Context(), "acme", "")
	require.NoError(t, err)
	assert.Equal(t, own.Changes, again.Changes)
	assert.NotEqual(t, own.Next, again.Next, "a cursor that stayed the same would show when the others had no change")
	rest, err := r.acme.FleetChanges(t.Context(), own.Next)
	require.NoError(t, err)
	assert.Empty(t, rest.Changes)

	_, err = r.acme.FleetChanges(t.Context(), hosts)
	refusedWith(t, api.CodeBadRequest, err)
	_, err = r.tenant.FleetChangesOf(t.Context(), "rival-0", own.Next)
	refusedWith(t, api.CodeBadRequest, err)
	all, err := r.tenant.FleetChanges(t.Context(), "")
	require.NoError(t, err)
	assert.True(t, all.Changes[1].ManyLabels)
	assert.Empty(t, all.Changes[1].Labels)
}

func TestACustomerHasOnlyTheVerdictsOfItsOwnTime(t *testing.T) {
	r := newRig(t)
	r.enrol("a", "theirs")
	for _, labels := range [][]string{{"rival"}, {"acme"}, {"acme", "rival"}, {"rival"}, {"acme"}} {
		require.NoError(t, r.relabel("a", 0, labels...))
		r.check("a", honest)
		r.check("theirs", honest)
		r.fail(3 * interval)
	}
	names, keeps, err := r.Labelled(t.Context(), cobalt, "acme", 0)
	require.NoError(t, err)
	assert.Equal(t, []string{"a"}, names)
	for _, saved := range r.saved {
		own := slices.Contains([]uint64{3, 5, 9}, saved.Seq)
		kept, err := keeps(saved)
		require.NoError(t, err)
		assert.Equal(t, own, kept, saved.Seq)
		has, err := r.HasLabel(t.Context(), saved, "acme")
		require.NoError(t, err)
		assert.Equal(t, own, has, saved.Seq)
	}
}

// exported returns the numbers of the verdicts in acme's export.
func (r *rig) exported() (numbers []uint64) {
	_, keeps, err := r.Labelled(r.t.Context(), cobalt, "acme", 0)
	require.NoError(r.t, err)
	for _, saved := range r.saved {
		kept, err := keeps(saved)
		require.NoError(r.t, err)
		has, err := r.HasLabel(r.t.Context(), saved, "acme")
		require.NoError(r.t, err)
		require.Equal(r.t, kept, has, saved.Seq)
		if kept {
			numbers = append(numbers, saved.Seq)
		}
	}
	return numbers
}

func TestACustomerHasTheVerdictsThatStillCountWhenItGetsAServer(t *testing.T) {
	for name, each := range map[string]struct {
		last    attempt
		edit    api.ServerChange
		wait    time.Duration
		counted api.ServerState
	}{
		"a confirmation":                      {last: honest, counted: api.StateConfirmed},
		"a check that proved nothing":         {last: distant, counted: api.StateUnprovable},
		"a rejection under a longer interval": {casper, api.ServerChange{IntervalSeconds: 5}, interval, api.StateOutside},
		"a rejection under another position":  {last: casper, edit: api.ServerChange{Position: &api.Point{Lat: 39, Lon: -105}}, counted: api.StateOutside},
		"a confirmation under another one":    {last: honest, edit: api.ServerChange{Position: &api.Point{Lat: 39, Lon: -105}}},
		"a shortened one that has run out":    {last: casper, edit: api.ServerChange{IntervalSeconds: 5}, wait: 2 * interval},
		"a rejection that has run out":        {last: casper, wait: 2 * interval},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			fromMs := r.NowMs()
			r.enrol("a")
			r.check("a", honest)
			r.fail(3 * interval)
			r.check("a", each.last)
			r.fail(time.Second)
			each.edit.Labels = []string{"rival"}
			r.change("a", each.edit)
			r.fail(each.wait)
			require.NoError(t, r.relabel("a", 0, "acme"))
			r.fail(time.Second)
			r.change("a", api.ServerChange{IntervalSeconds: 3600})
			r.fail(time.Second)
			r.change("a", api.ServerChange{Labels: []string{"rival"}, Position: &api.Point{Lat: 39.5, Lon: -105}})
			r.check("a", casper)

			times := r.stated("acme", fromMs).StateMs
			if each.counted == "" {
				assert.Equal(t, map[api.ServerState]int64{api.StateSilent: 2000}, times)
				assert.Empty(t, r.exported())
				return
			}
			assert.Equal(t, map[api.ServerState]int64{each.counted: 2000}, times)
			assert.Equal(t, []uint64{2}, r.exported())
		})
	}
}

func TestACustomerHasARejectionFromBeforeARemoval(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	require.Equal(t, api.Rejected, r.check("a", casper))
	r.remove("a")
	r.fail(interval)
	back := api.Server{Name: "a", Placement: denver, Key: r.key("a").Public().String()}
	back.IntervalSeconds, back.Labels = 5, []string{"acme"}
	_, err := r.tenant.Enrol(t.Context(), []api.Server{back})
	require.NoError(t, err)
	r.fail(time.Second)
	require.Positive(t, r.stated("acme", fromMs).StateMs[api.StateOutside])
	assert.Equal(t, []uint64{1}, r.exported())
}

func TestExportsFromManyTimesShareOneSearch(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.fail(time.Hour)
	list := listOf(500, 0)
	for _, site := range []string{"Old", "New", "Newer"} {
		for i := range list {
			list[i].Site, list[i].Labels = site, []string{"acme"}
		}
		_, err := r.tenant.Enrol(t.Context(), list)
		require.NoError(t, err)
		r.fail(time.Second)
	}
	heapBytes := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := heapBytes()
	for ms := range int64(300) {
		names, _, err := r.Labelled(t.Context(), cobalt, "acme", fromMs+ms)
		require.NoError(t, err)
		require.Len(t, names, len(list))
	}
	assert.Less(t, heapBytes()-before, int64(10<<20))
}

func TestARemovalIsToldToTheCustomerThatHadTheServerThen(t *testing.T) {
	r, hosts := newRig(t), ""
	r.enrol("a")
	require.NoError(t, r.relabel("a", 0, "acme"))
	r.check("a", casper)
	require.Len(t, r.news(&hosts, r.Service), 1)
	r.serve(time.Minute)
	require.NoError(t, r.relabel("a", 0, "beta"))
	r.serve(time.Minute)
	r.remove("a")
	r.serve(10 * time.Minute)
	require.Len(t, r.news(&hosts, r.coordinator()), 1)
	for label, removed := range map[string]bool{"acme": false, "beta": true} {
		own, err := r.tenant.FleetChangesOf(t.Context(), label, "")
		require.NoError(t, err)
		require.Len(t, own.Changes, 1, label)
		assert.Equal(t, removed, own.Changes[0].Removed, label)
	}
}

func TestNoStatementForALabelListsAnotherCustomersComingAndGoing(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	for _, labels := range [][]string{{"acme"}, {"acme", "beta"}, {"acme"}, {"beta"}, {"gamma"}, {"acme"}} {
		require.NoError(t, r.relabel("a", 0, labels...))
		r.fail(time.Second)
	}
	r.change("a", api.ServerChange{IntervalSeconds: 5})
	r.fail(time.Second)
	r.remove("a")
	editedAt := func() (seconds []int64) {
		for _, edit := range r.stated("acme", fromMs).Edits {
			seconds = append(seconds, (edit.At.UnixMilli()-fromMs)/1000)
		}
		return seconds
	}
	assert.Equal(t, []int64{3, 5, 6}, editedAt(), "the host's key")
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error { return r.Forget(t.Context(), tx, cobalt, "a") }))
	assert.Equal(t, []int64{3, 5, 6}, editedAt(), "after the erasure")
}

func TestALongListCountsAsAShortOneDoes(t *testing.T) {
	play := func(others int) (*rig, *api.Statement) {
		r := newRig(t)
		fromMs := r.NowMs()
		r.enrol("a", "b", "c")
		require.NoError(t, r.relabel("b", others, "acme-2", "not-acme"))
		for _, labels := range [][]string{{"acme"}, {"acme", "zenith"}, {"zenith"}, {"acme"}} {
			require.NoError(t, r.relabel("a", others, labels...))
			r.check("a", honest)
			r.check("b", honest)
			r.fail(9 * time.Hour)
		}
		secondDay := r.stated("acme", fromMs+dayMs)
		assert.Equal(t, instant(fromMs+dayMs), secondDay.WatchedFrom, "the label was in use before")
		signedStatement, err := r.acme.FleetStatement(t.Context(), api.StatementQuery{From: instant(fromMs)})
		require.NoError(t, err)
		assert.NotRegexp(t, "rival|zenith", signedStatement.Text)
		statement, _, err := signed.Peek[api.Statement](signedStatement.Token)
		require.NoError(t, err)
		return r, statement
	}
	_, short := play(1)
	r, long := play(api.MaxLabels - 2)
	assert.Equal(t, "acme", long.Label)
	assert.Equal(t, short.Times, long.Times)
	assert.Equal(t, short.Gaps, long.Gaps)
	require.Len(t, long.Servers, 2)
	assert.Equal(t, 2, long.Servers[0].Checks)
	assert.NotEmpty(t, long.Servers[0].Challenge)
	require.Len(t, long.Edits, 2, "another customer's coming is no edit")
	assert.Equal(t, []string{editLabels, api.EditReturn}, slices.Concat(long.Edits[0].Changed, long.Edits[1].Changed))
	for _, record := range r.follower(cobalt).Today.Accounts.Records() {
		assert.Less(t, len(record), 300, "each check decodes and encodes it")
	}
}

func TestTheLimitsOnLabels(t *testing.T) {
	r := newRigOn(t, catalogtest.NewAt(version.V3))
	r.mostLongLabels = api.MaxLabels + 20
	r.enrol("a", "b")
	require.NoError(t, r.relabel("a", api.FewLabels))
	refusedWith(t, api.CodeConflict, r.relabel("a", api.FewLabels+1))
	r.store.Finish()
	_, err := r.Catalog.Sync(t.Context())
	require.NoError(t, err)
	require.ErrorContains(t, r.relabel("a", api.MaxLabels+1), "can have 10000 labels")
	require.NoError(t, r.relabel("a", api.MaxLabels))
	refusedWith(t, api.CodeTooLarge, r.relabel("b", 21))
	require.NoError(t, r.relabel("b", 20))
}

func TestServersWithLongListsAreSavedInSmallParts(t *testing.T) {
	r := newRig(t)
	list := listOf(12, 0)
	for i := range list {
		for n := range 1500 {
			list[i].Labels = append(list[i].Labels, fmt.Sprint(strings.Repeat("x", 58), n))
		}
	}
	before, err := r.Catalog.Sync(t.Context())
	require.NoError(t, err)
	_, err = r.tenant.Enrol(t.Context(), list)
	require.NoError(t, err)
	inPart := map[uint64]int{}
	for _, each := range list {
		inPart[servers.RevisionOf(r.Catalog.Snapshot(), scoped(cobalt, each.Name))-before.Revision()]++
	}
	assert.Len(t, inPart, 4)

	require.Error(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		c, err := r.newChange(t.Context(), tx, cobalt)
		require.NoError(t, err)
		for n := range 200 {
			c.set(fmt.Sprint("more-", n), &server{Server: list[0]})
		}
		err = c.checkLongLists()
		assert.ErrorContains(t, err, "fewer of them at a time")
		return err
	}))
}

func TestACustomersStatementCitesOnlyWhatItsKeyCanRead(t *testing.T) {
	labelled := &server{Began: mark{Number: 1, Seq: 10}, Ended: mark{Number: 2, Seq: 20}}
	sum := &total{held: true, histories: map[string]*history{"A": {parts: []*part{{of: labelled}}}}}
	assert.True(t, sum.mayCite("A", 20))
	assert.False(t, sum.mayCite("A", 21))
}

func TestASearchForALabelsServersKeepsItsProgress(t *testing.T) {
	r := newRig(t)
	r.enrol("early", "late")
	lend := func(name string) {
		require.NoError(t, r.relabel(name, 0, "acme"))
		require.NoError(t, r.relabel(name, 1))
		r.fail(time.Second)
	}
	lend("early")
	for edit := range 8 {
		_, err := r.tenant.Enrol(t.Context(), listOf(100, float64(edit)/100))
		require.NoError(t, err)
		r.fail(time.Second)
	}
	lend("late")

	s, store := r.coordinator(), &hurried{Store: r.store}
	s.Catalog = catalog.New(store)
	search := func(rows int) ([]string, error) {
		store.rowsLeft = math.MaxInt
		_, err := s.Catalog.Sync(t.Context())
		require.NoError(t, err)
		store.rowsLeft = rows
		names, _, err := s.Labelled(t.Context(), cobalt, "acme", 0)
		return slices.Sorted(slices.Values(names)), err
	}
	for range 2 {
		_, err := search(300)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
	for _, rows := range []int{300, 10} { // The second is the export's next page.
		names, err := search(rows)
		require.NoError(t, err)
		assert.Equal(t, []string{"early", "late"}, names)
	}

	r.store.Recover()
	_, err := search(10)
	require.ErrorIs(t, err, context.DeadlineExceeded, "what it had found may have been lost")
}

func TestACustomerHasNoRejectionThatAConfirmationHadEnded(t *testing.T) {
	moved := api.ServerChange{Labels: []string{"acme"}, Position: &api.Point{Lat: 39, Lon: -105}}
	confirm := func(r *rig) { require.Equal(r.t, api.Confirmed, r.check("a", honest)) }
	for name, each := range map[string]struct {
		between  func(*rig)
		edit     api.ServerChange
		exported []uint64
	}{
		"and a new position":     {confirm, moved, nil},
		"and a shorter interval": {func(r *rig) { confirm(r); r.fail(time.Minute) }, api.ServerChange{Labels: moved.Labels, IntervalSeconds: 5}, nil},
		"and another rejection":  {func(r *rig) { confirm(r); r.check("a", casper) }, moved, []uint64{3}},
		"a check with no proof":  {func(r *rig) { r.check("a", distant) }, moved, []uint64{1}},
		"a confirmation of another machine, with the stamp as its context": {func(r *rig) {
			stamp := serversOf(r.Catalog.Snapshot(), cobalt)["a"].Stamp
			require.Equal(r.t, api.Confirmed, r.check("a", attempt{terms: func(terms *challenge.Terms) {
				terms.Context, terms.SubjectKey = stamp, r.key("another").Public()
			}}))
		}, moved, []uint64{1}},
		"a confirmation that an edit overtook": {func(r *rig) {
			terms := r.asked("a")
			r.change("a", api.ServerChange{Position: &api.Point{Lat: 40, Lon: -105}})
			require.Equal(r.t, api.Confirmed, r.check("a", attempt{terms: terms}))
		}, moved, []uint64{1}},
		"a confirmation that a border overtook": {func(r *rig) {
			r.draw(1)
			r.fail(time.Second)
			confirm(r) // It is under the first border.
			r.fail(time.Second)
			r.draw(0)
		}, moved, []uint64{1}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			fromMs := r.NowMs()
			r.enrol("a")
			require.Equal(t, api.Rejected, r.check("a", casper))
			r.fail(time.Second)
			each.between(r)
			r.fail(time.Second)
			r.change("a", each.edit)
			r.fail(time.Second)
			assert.Equal(t, each.exported != nil, r.stated("acme", fromMs).StateMs[api.StateOutside] > 0)
			assert.Equal(t, each.exported, r.exported())
		})
	}
}
