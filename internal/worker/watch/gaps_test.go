package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/worker/watch/state"
	"regioncheck/internal/worker/watch/wording"
)

// requireAddsUp fails unless all of each server's time is in a state or in a gap that the statement lists.
func requireAddsUp(t *testing.T, s *api.Statement) {
	t.Helper()
	var listedMs int64
	byServer := map[int]int64{}
	for _, gap := range s.Gaps {
		byServer[gap.Number] += gap.LastedMs
		listedMs += gap.LastedMs
	}
	for _, r := range s.Servers {
		for _, ms := range r.StateMs {
			byServer[r.Number] += ms
		}
	}
	require.Equal(t, s.GapMs, listedMs)
	for number, ms := range byServer {
		require.Equal(t, s.To.Sub(s.WatchedFrom).Milliseconds(), ms, "server %d", number)
	}
}

func TestAnotherCustomersEnrolmentMakesNoGap(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("another")
	r.skip(8 * time.Hour)
	r.enrol("new")
	r.change("new", api.ServerChange{Labels: []string{"acme"}})
	r.check("new", honest)
	r.serve(interval)
	statement := r.stated("acme", fromMs)
	assert.Empty(t, statement.Gaps)
	assert.Regexp(t, `(?s)Covered +only from 2027-01-01 08:00:00.*Nothing is said of the 8h before.*confirmed +100.00%`, wording.Text(statement))
}

func TestTheGapOfAServerThatTheSecondReleaseErasedIsListed(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	erased := day{FromMs: fromMs, Accounts: tableOf(map[string]*account{"A": {Spells: []spell{{Standing: state.Standing{State: api.StateConfirmed}, Ms: dayMs / 4}}}})}
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error { return erased.put(tx, page{dayMs: fromMs}.id(cobalt)) }))
	r.fail(25 * time.Hour)
	statement := facts(t, r.Service, "", fromMs, fromMs+dayMs)
	assert.Equal(t, 3*dayMs/4, statement.GapMs)
	assert.Regexp(t, `(?s)With a gap +1\n.*\(erased\) +not enrolled, for a part of this time .* 18h\n`, wording.Text(statement))
}

func TestAConfirmationWithDataEarnsTimeOnlyIfItsSlotIsClean(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("key", "slow")
	r.setData("slow", commitment(1).String())
	for range 35 {
		r.serve(interval / 2)
		require.Equal(t, []api.Outcome{api.Confirmed, api.Confirmed}, []api.Outcome{r.check("key", honest), r.check("slow", r.slot(4))})
	}
	r.serve(3 * interval)
	statement := r.stated("", fromMs)
	require.Len(t, statement.Servers, 2)
	assert.Equal(t, map[api.ServerState]int64{api.StateConfirmed: 1_140_000, api.StateSilent: 90_000}, statement.Servers[0].StateMs)
	assert.Equal(t, map[api.ServerState]int64{api.StateUnprovable: 1_140_000, api.StateSilent: 90_000}, statement.Servers[1].StateMs)
	assert.Empty(t, statement.Incidents)
}

func TestAGapAcrossTheStartOfAPeriodCounts(t *testing.T) {
	for _, others := range [][]string{nil, {"b", "c", "d"}} { // With the others, a day has an index.
		r := newRig(t)
		thirdDayMs := r.NowMs() + 2*dayMs
		r.enrol(append(others, "a")...)
		r.change("a", api.ServerChange{Labels: []string{"acme"}})
		r.skip(23 * time.Hour)
		r.change("a", api.ServerChange{Labels: []string{"another"}})
		r.skip(30 * time.Hour)
		r.change("a", api.ServerChange{Site: "Denver 2"})
		r.skip(3 * time.Hour)
		r.change("a", api.ServerChange{Labels: []string{"acme", "fresh"}})
		backMs := r.NowMs()
		r.check("a", honest)
		r.serve(interval)

		statement := r.stated("acme", thirdDayMs)
		require.Equal(t, instant(thirdDayMs), statement.WatchedFrom)
		require.Equal(t, backMs-thirdDayMs, statement.GapMs)
		require.Len(t, statement.Edits, 2)
		require.Equal(t, []string{"site"}, statement.Edits[0].Changed)
		require.Equal(t, []string{"labels"}, statement.Edits[1].Changed)

		statement = r.stated("fresh", thirdDayMs)
		require.Equal(t, instant(backMs), statement.WatchedFrom)
		require.Empty(t, statement.Gaps)
		require.Empty(t, statement.Edits)
	}
}
