package watch

import (
	"context"
	"fmt"
	"math"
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
