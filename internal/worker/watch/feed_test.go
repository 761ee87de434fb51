package watch

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/apitest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
)

// news lets some coordinators take a census, and returns the changes after a cursor, which it moves on.
func (r *rig) news(cursor *string, coordinators ...*Service) (lines []string) {
	r.serve(10 * time.Second)
	for _, each := range coordinators {
		require.NoError(r.t, each.Catalog.Load(r.t.Context()))
		require.NoError(r.t, each.keepUp(r.t.Context(), cobalt))
	}
	answer, err := r.tenant.FleetChanges(r.t.Context(), *cursor)
	require.NoError(r.t, err)
	require.False(r.t, answer.More)
	if *cursor = answer.Next; answer.Missed {
		lines = append(lines, "missed")
	}
	for _, c := range answer.Changes {
		line := fmt.Sprintln(c.Server, c.PreviousState, ">", c.State, c.Cause, map[bool]string{true: "flagged"}[c.Flagged], map[bool]string{true: "removed"}[c.Removed])
		lines = append(lines, strings.Join(strings.Fields(line), " "))
	}
	return lines
}

func TestTheFeedTellsEachChangeOnceWhicheverCoordinatorsRun(t *testing.T) {
	r, cursor := newRig(t), ""
	second := r.coordinator()
	r.enrol("a", "b")
	assert.Empty(t, r.news(&cursor, r.Service, second))
	r.check("a", honest)
	r.check("b", honest)
	assert.Empty(t, r.news(&cursor, r.Service, second))
	r.serve(3 * interval)
	r.check("b", honest)
	assert.Equal(t, []string{"a > silent stopped flagged"}, r.news(&cursor, r.Service, second, r.coordinator()))
	r.check("a", honest)
	assert.Equal(t, []string{"a silent > confirmed"}, r.news(&cursor, second, r.Service))

	r.fail(time.Hour)
	assert.Empty(t, r.news(&cursor, r.Service), "an outage says nothing of a server")
	r.serve(3 * interval)
	r.check("b", casper)
	assert.Equal(t, []string{"b > outside flagged", "a > silent stopped flagged"}, r.news(&cursor, r.coordinator(), second))

	r.remove("b")
	assert.Equal(t, []string{"b outside > removed"}, r.news(&cursor, r.Service, second))
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error { return r.Forget(t.Context(), tx, cobalt, "b") }))
	assert.Equal(t, []string{
		"a > silent stopped flagged", "a silent > confirmed", "(erased) > outside flagged", "a > silent stopped flagged", "(erased) outside > removed",
	}, r.news(new("")))
	assert.Empty(t, r.news(new(api.ChangesFromNow)))

	unwatched, err := r.status(t.Context(), "other")
	require.NoError(t, err)
	require.Empty(t, unwatched.Servers)
	others, err := r.other.FleetChanges(t.Context(), "")
	require.NoError(t, err)
	assert.Empty(t, others.Changes)
	for _, wrong := range []string{"yesterday", "-1", "99999999999"} {
		_, err = r.tenant.FleetChanges(t.Context(), wrong)
		apitest.RequireProblem(t, err, api.CodeBadRequest, "after must")
	}
}

func TestSilenceIsToldThoughNoVerdictComes(t *testing.T) {
	r, cursor := newRig(t), ""
	r.enrol("a")
	r.check("a", honest)
	assert.Empty(t, r.news(&cursor, r.Service))
	r.serve(3 * interval)
	assert.Equal(t, []string{"a > silent stopped flagged"}, r.news(&cursor, r.Service))
}

func TestACoordinatorThatWasPausedTellsNothingOutOfDate(t *testing.T) {
	r, cursor := newRig(t), ""
	r.enrol("a")
	r.check("a", honest)
	paused := r.coordinator()
	stale, err := paused.censusOf(t.Context(), cobalt)
	require.NoError(t, err)
	r.serve(3 * interval)
	require.Len(t, r.news(&cursor, r.Service), 1)
	require.NoError(t, paused.Catalog.Load(t.Context()))
	require.NoError(t, paused.tell(t.Context(), &teller{}, stale))
	assert.Empty(t, r.news(&cursor))

	r.check("a", honest)
	r.serve(10 * time.Second)
	paused.Catalog = catalog.New(&pausing{r.store, 1, func() { require.NoError(t, r.keepUp(t.Context(), cobalt)) }})
	assert.Equal(t, []string{"a silent > confirmed"}, r.news(&cursor, paused))
}

func TestAFullFeedSaysThatItHasDroppedChanges(t *testing.T) {
	r, cursor := newRig(t), ""
	r.feedPages = 2
	r.enrol("a", "b", "c", "d")
	var cursors []string
	for _, name := range []string{"a", "b", "c", "d"} {
		r.check(name, casper)
		assert.Equal(t, []string{name + " > outside flagged"}, r.news(&cursor, r.Service))
		cursors = append(cursors, cursor)
	}
	assert.Equal(t, []string{"missed", "c > outside flagged", "d > outside flagged"}, r.news(&cursors[0]))
	assert.Equal(t, []string{"c > outside flagged", "d > outside flagged"}, r.news(&cursors[1]))
}

func TestAReaderIsToldOnceThatARestoreHasLostChangesThatItHad(t *testing.T) {
	r, cursor := newRig(t), ""
	r.enrol("a", "b")
	r.check("a", honest)
	r.serve(3 * interval)
	r.check("b", honest)
	require.Equal(t, []string{"a > silent stopped flagged"}, r.news(&cursor, r.Service))
	inBackup, verdicts := cursor, len(r.saved)
	r.store.Lose(t, func() {
		r.check("a", honest)
		require.Equal(t, []string{"a silent > confirmed"}, r.news(&cursor, r.Service))
	})
	r.saved = r.saved[:verdicts]
	r.store.Recover()
	slow, restarted := cursor, r.coordinator()
	assert.Equal(t, []string{"missed"}, r.news(&cursor, restarted), "it takes a for confirmed, and the feed has told of its silence")
	assert.Empty(t, r.news(&cursor))

	r.check("b", casper)
	assert.Equal(t, []string{"b > outside flagged"}, r.news(&cursor, restarted))
	assert.Equal(t, []string{"b > outside flagged"}, r.news(&inBackup))
	assert.Equal(t, []string{"missed", "b > outside flagged"}, r.news(&slow))
}

func TestANameThatIsErasedAndEnrolledBetweenTwoCensusesBeginsAfresh(t *testing.T) {
	r, cursor := newRig(t), ""
	r.enrol("home", "away")
	r.check("home", casper)
	r.check("away", casper)
	require.Len(t, r.news(&cursor, r.Service), 2)
	for _, name := range []string{"home", "away"} {
		r.remove(name)
		require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error { return r.Forget(t.Context(), tx, cobalt, name) }))
		r.enrol(name)
	}
	r.check("home", honest)
	r.check("away", casper)
	assert.Equal(t, []string{"away > outside flagged", "(erased) outside > removed", "(erased) outside > removed"}, r.news(&cursor, r.Service))
}

func TestTheFeedCitesNoVerdictThatAnErasureUnderALeastAgeTook(t *testing.T) {
	r, cursor := newRig(t), ""
	r.enrol("a")
	for _, check := range []attempt{casper, honest} {
		r.check("a", check)
		require.Len(t, r.news(&cursor, r.Service), 1)
	}
	erasure, err := (&ledger.Removal{ID: "1", Tenant: cobalt, Subject: entry.SubjectHash(cobalt, "a"), UpTo: 1}).KV()
	require.NoError(t, err)
	_, err = r.store.Txn(t.Context(), ledger.Txn{Put: []ledger.KV{erasure}})
	require.NoError(t, err)
	feed, err := r.tenant.FleetChanges(t.Context(), "")
	require.NoError(t, err)
	assert.Equal(t, []string{"", r.saved[1].ID.String()}, []string{feed.Changes[0].Challenge, feed.Changes[1].Challenge})
}
