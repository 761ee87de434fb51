package node_test

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/base/simtest"
)

// A seed fixes the faults, but neither the agents' pauses nor the slots' moments, and takes half a minute. So none is played unasked.
var statementSeeds = flag.Int("statement-seeds", 0, "how many runs of watched servers under random faults to play")

// ownFaults are of some coordinators or some of a town's verifiers. One coordinator is always well, and so are the west's verifiers,
// which surround the region's centre. So the service can serve every server throughout.
var ownFaults = map[string]func(c *towns, coordinators, verifiers []string) (heal func()){
	"coordinators lose the ledger": func(c *towns, coordinators, _ []string) func() {
		c.spoil(coordinators, []string{"l1"}, simtest.Link{Loss: 1})
		return func() {}
	},
	"coordinators lose the ledger, and then their memory": func(c *towns, coordinators, _ []string) func() {
		c.spoil(coordinators, []string{"l1"}, simtest.Link{Loss: 1})
		return func() { c.halt(coordinators)() }
	},
	"coordinators stop": func(c *towns, coordinators, _ []string) func() { return c.halt(coordinators) },
	"verifiers stop":    func(c *towns, _, verifiers []string) func() { return c.halt(verifiers) },
	"verifiers lose UDP": func(c *towns, _, verifiers []string) func() {
		c.spoil(verifiers, nil, simtest.Link{NoUDP: true})
		return func() {}
	},
}

func (c *towns) halt(names []string) (restart func()) {
	for _, name := range names {
		c.stop(name)
	}
	return func() {
		for _, name := range names {
			c.run(name)
		}
	}
}

func TestStatementsAndFeedsTellWhatAgentsDidUnderRandomFaults(t *testing.T) {
	if *statementSeeds == 0 {
		t.Skip("give -statement-seeds")
	}
	t.Parallel()
	for seed := range uint64(*statementSeeds) {
		simtest.Run(t, fmt.Sprint("seed ", seed), func(t *testing.T) {
			simtest.Current().Seed(seed)
			random, c, began := rand.New(rand.NewPCG(seed, 2)), startTowns(t), time.Now()
			stopped, moved := c.enrol("stopped", east, ""), c.enrol("moved", west, "")
			all := []*watchedServer{
				stopped, moved, c.enrol("west", west, ""), c.enrol("east", east, ""),
				c.enrol("west-data", west, c.commitment), c.enrol("east-data", east, c.commitment),
			}
			time.Sleep(2 * watchInterval)

			names := slices.Sorted(maps.Keys(ownFaults))
			var beginnings []time.Time // of the faults of coordinators
			cheatAt := random.IntN(len(names) - 1)
			for turn, i := range random.Perm(len(names)) {
				coordinators := []string{"c1", "c2", "c3", "c1"}[random.IntN(3):][:1+random.IntN(2)]
				verifiers := east.verifiers[max(0, random.IntN(10)-5):]
				lasts := time.Duration(25+random.IntN(10)) * time.Second
				t.Log(time.Now(), names[i], coordinators, verifiers, lasts)
				if strings.HasPrefix(names[i], "coordinators") {
					beginnings = append(beginnings, time.Now())
				}
				heal := ownFaults[names[i]](c, coordinators, verifiers)
				if turn == cheatAt {
					stopped.cheat()
					moved.cheat()
					c.runAgent(moved, east)
				}
				time.Sleep(lasts)
				heal()
				c.spoil(nil, nil, simtest.Link{})
				c.awaitHealth()
			}
			time.Sleep(4 * watchInterval)

			statement, err := evidence.WriteStatement(t.Context(), c.host, io.Discard, api.StatementQuery{From: began.UTC().Truncate(24 * time.Hour)})
			require.NoError(t, err)
			feed, err := c.host.FleetChanges(t.Context(), "")
			require.NoError(t, err)
			for _, outage := range statement.Outages { // Only a coordinator that has just failed refuses agents.
				assert.True(t, slices.ContainsFunc(beginnings, func(at time.Time) bool {
					return outage.From.After(at.Add(-watchInterval)) && outage.To.Before(at.Add(2*watchInterval))
				}), "%+v", outage)
			}
			for _, s := range all {
				saved := c.verdictsOf(s, statement)
				s.checkRow(t, statement, saved)
				s.checkFlags(t, statement, feed.Changes)
			}
			checkSilence(t, statement, stopped, c.verdictsOf(stopped, statement))
		})
	}
}

func (s *watchedServer) cheat() {
	s.stop()
	s.cheatedAt = time.Now()
}

func (s *watchedServer) rowIn(statement *api.Statement) api.ServerStatement {
	return statement.Servers[slices.IndexFunc(statement.Servers, func(row api.ServerStatement) bool { return row.Name == s.Name })]
}

// verdictsOf returns a server's checks from the audit log, up to a statement's end and without follow-ups.
func (c *towns) verdictsOf(s *watchedServer, statement *api.Statement) []api.Verdict {
	page, err := c.host.Audit(c.t.Context(), api.AuditQuery{Subject: s.Name, Context: api.ServerContext + s.rowIn(statement).Enrolment, Limit: 1000})
	require.NoError(c.t, err)
	require.False(c.t, page.More)
	return slices.DeleteFunc(page.Verdicts, func(v api.Verdict) bool { return v.Seq > statement.Last })
}

// checkRow holds its figures to the audit log.
func (s *watchedServer) checkRow(t *testing.T, statement *api.Statement, saved []api.Verdict) {
	t.Helper()
	row := s.rowIn(statement)
	confirmations := slices.DeleteFunc(slices.Clone(saved), func(v api.Verdict) bool { return v.Outcome != api.Confirmed })
	var confirmed time.Duration
	next := statement.To
	for _, v := range slices.Backward(confirmations) {
		confirmed += min(next.Sub(v.SavedAt), 2*watchInterval)
		next = v.SavedAt
	}
	assert.Equal(t, len(saved), row.Checks, s.Name)
	assert.LessOrEqual(t, row.StateMs[api.StateConfirmed], confirmed.Milliseconds(), s.Name)
	if s.cheatedAt.IsZero() {
		assert.Equal(t, confirmed.Milliseconds(), row.StateMs[api.StateConfirmed], s.Name)
	}
	if s.Data != "" {
		assert.Zero(t, row.Sampling.Slow, s.Name)
		assert.Zero(t, row.Sampling.Missed, s.Name)
		assert.LessOrEqual(t, row.Sampling.Slots, len(saved), s.Name)
		assert.Greater(t, row.Sampling.Slots, len(confirmations)/2, s.Name)
	}
}

// checkFlags requires that it has none while it is honest, and then one that no fault interrupts.
func (s *watchedServer) checkFlags(t *testing.T, statement *api.Statement, feed []api.StateChange) {
	t.Helper()
	incidents := slices.DeleteFunc(slices.Clone(statement.Incidents), func(i api.Incident) bool { return i.Server != s.Name })
	told := slices.DeleteFunc(slices.Clone(feed), func(change api.StateChange) bool { return change.Server != s.Name })
	firstFlag := slices.IndexFunc(told, func(change api.StateChange) bool { return change.Flagged })
	if s.cheatedAt.IsZero() {
		assert.Empty(t, incidents)
		assert.Negative(t, firstFlag, "%+v", told)
		return
	}
	require.NotEmpty(t, incidents, s.Name)
	require.GreaterOrEqual(t, firstFlag, 0, s.Name)
	for _, change := range told[firstFlag:] {
		assert.True(t, change.Flagged && change.At.After(s.cheatedAt), "%+v", told)
	}
	from, lastedMs := statement.To, int64(0)
	for _, incident := range incidents {
		lastedMs += incident.LastedMs
		if incident.From.Before(from) {
			from = incident.From
		}
	}
	assert.WithinRange(t, from, s.cheatedAt, told[firstFlag].At, s.Name)
	assert.Equal(t, statement.To.Sub(from).Milliseconds(), lastedMs, "%+v", incidents)
}

// checkSilence requires a stopped server's incident to begin two intervals after its last verdict, but for listed outages.
func checkSilence(t *testing.T, statement *api.Statement, s *watchedServer, saved []api.Verdict) {
	t.Helper()
	heard := saved[len(saved)-1].SavedAt
	due := heard.Add(2 * watchInterval)
	latest := due
	for _, outage := range statement.Outages {
		if outage.To.After(heard) && !outage.From.After(latest) {
			latest = latest.Add(outage.To.Sub(outage.From) + watchInterval)
		}
	}
	i := slices.IndexFunc(statement.Incidents, func(i api.Incident) bool { return i.Server == s.Name })
	assert.WithinRange(t, statement.Incidents[i].From, due, latest)
}
