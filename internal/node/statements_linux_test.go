package node_test

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/base/simtest"
)

// A seed fixes the faults, but neither the agents' pauses nor the slots' moments, and takes about ten seconds.
var statementSeeds = flag.Int("statement-seeds", 1, "how many runs of watched servers under random faults to play")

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
			cheatAt := random.IntN(len(names) - 1)
			for turn, i := range random.Perm(len(names)) {
				coordinators := []string{"c1", "c2", "c3", "c1"}[random.IntN(3):][:1+random.IntN(2)]
				verifiers := east.verifiers[max(0, random.IntN(10)-5):]
				lasts := time.Duration(25+random.IntN(10)) * time.Second
				t.Log(time.Now(), names[i], coordinators, verifiers, lasts)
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
			for _, s := range all {
				saved := c.verdictsOf(s, statement)
				s.checkRow(t, statement, saved)
				s.checkIncidents(t, statement, feed.Changes)
			}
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

// timesOf works out what some checks say of each moment of a row. With data, it takes every slot for clean.
func timesOf(row api.ServerStatement, saved []api.Verdict) map[api.ServerState]int64 {
	edges := []time.Time{row.From, row.To}
	for _, v := range saved {
		edges = append(edges, v.SavedAt, v.SavedAt.Add(2*watchInterval))
	}
	edges = slices.DeleteFunc(edges, func(edge time.Time) bool { return edge.After(row.To) })
	slices.SortFunc(edges, time.Time.Compare)
	edges = slices.CompactFunc(edges, time.Time.Equal)
	times := map[api.ServerState]int64{}
	for i, from := range edges[:len(edges)-1] {
		state := api.StateSilent
		for _, v := range saved {
			switch {
			case v.SavedAt.After(from) || from.Sub(v.SavedAt) >= 2*watchInterval:
			case v.Outcome == api.Confirmed:
				state = api.StateConfirmed
			case v.Outcome == api.Rejected:
				state = api.StateOutside
			case state == api.StateSilent:
				state = api.StateUnprovable
			}
		}
		times[state] += edges[i+1].Sub(from).Milliseconds()
	}
	return times
}

// checkRow holds its figures to the audit log.
func (s *watchedServer) checkRow(t *testing.T, statement *api.Statement, saved []api.Verdict) {
	t.Helper()
	row := s.rowIn(statement)
	want := timesOf(row, saved)
	assert.Equal(t, len(saved), row.Checks, s.Name)
	if s.Data == "" && (s.cheatedAt.IsZero() || row.StateMs[api.StateOutside] == 0) {
		assert.Equal(t, want, row.StateMs, s.Name)
		return
	}
	// A follow-up's REJECTED, or a slot that was not clean, can only take confirmed time away.
	assert.LessOrEqual(t, row.StateMs[api.StateConfirmed], want[api.StateConfirmed], s.Name)
	assert.LessOrEqual(t, row.StateMs[api.StateSilent], want[api.StateSilent], s.Name)
	if s.Data != "" {
		assert.Equal(t, want[api.StateSilent], row.StateMs[api.StateSilent], s.Name)
		assert.InDelta(t, row.To.Sub(row.From).Seconds()/api.SlotLength(watchInterval).Seconds(), row.Sampling.Slots, 2, s.Name)
		assert.LessOrEqual(t, row.Sampling.Clean+row.Sampling.Slow, len(saved), s.Name)
		assert.Greater(t, row.Sampling.Clean, row.Confirmed/2, s.Name)
	}
}

// checkIncidents requires that nothing is signed against a server that has not moved, and that no fault interrupts a cheater's alert.
func (s *watchedServer) checkIncidents(t *testing.T, statement *api.Statement, feed []api.StateChange) {
	t.Helper()
	for _, incident := range statement.Incidents {
		assert.True(t, incident.Server != s.Name || s.Name == "moved" && incident.From.After(s.cheatedAt), "%+v", incident)
	}
	if s.cheatedAt.IsZero() {
		return
	}
	told := slices.DeleteFunc(slices.Clone(feed), func(change api.StateChange) bool { return change.Server != s.Name || change.At.Before(s.cheatedAt) })
	firstFlag := slices.IndexFunc(told, func(change api.StateChange) bool { return change.Flagged })
	require.GreaterOrEqual(t, firstFlag, 0, s.Name)
	for _, change := range told[firstFlag:] {
		assert.True(t, change.Flagged, "%+v", told)
	}
}
