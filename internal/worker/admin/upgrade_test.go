package admin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/ledger"
)

func TestAnUpgradeIsFinishedOnlyOnEveryNodesNewWord(t *testing.T) {
	upgraded, old := enrol.Report{Release: version.Release, Supports: version.Newest}, enrol.Report{Release: "0.7.0", Supports: version.V3}
	aged := func(r enrol.Report, age time.Duration) enrol.Report {
		r.AgeMs = age.Milliseconds()
		return r
	}
	// Each edit is given the time since the request came.
	for name, c := range map[string]struct {
		edit    func(c *census, waited time.Duration)
		refusal string
	}{
		"all are upgraded": {edit: func(*census, time.Duration) {}},
		"one checks in late": {edit: func(c *census, waited time.Duration) {
			c.heard[0].Reports["v1"] = aged(upgraded, (waited+time.Second)%(4*time.Second))
		}},
		"one is old":          {func(c *census, _ time.Duration) { c.heard[0].Reports["v1"] = old }, "upgrade these nodes to " + version.Release + ": v1"},
		"one was never heard": {func(c *census, _ time.Duration) { c.nodes = append(c.nodes, "spare") }, "has heard: spare"},
		"a drained verifier is off": {edit: func(c *census, _ time.Duration) {
			c.drained = []string{"v1"}
			delete(c.heard[0].Reports, "v1")
		}},
		"a drained verifier is old, and checks in late": {func(c *census, waited time.Duration) {
			c.drained = []string{"v1"}
			c.heard[0].Reports["v1"] = aged(old, (waited+time.Second)%(4*time.Second))
		}, version.Release + ": v1"},
		"one is a version behind": {func(c *census, _ time.Duration) {
			c.heard[0].Reports["v1"] = enrol.Report{Release: "0.7.1-dev", Supports: version.V3}
		}, version.Release + ": v1"},
		"one last spoke before the request": {
			func(c *census, waited time.Duration) {
				c.heard[0].Reports["v1"] = aged(upgraded, waited+time.Millisecond)
			}, "has heard: v1",
		},
		"one has gone back, and told another coordinator": {func(c *census, _ time.Duration) {
			c.heard[0].Reports["v1"] = aged(upgraded, time.Second)
			c.heard = append(c.heard, enrol.Heard{Reports: map[string]enrol.Report{"v1": old}})
		}, version.Release + ": v1"},
		"a replica has just gone back": {func(c *census, _ time.Duration) { c.members[0].Supports = 0 }, version.Release + ": l1"},
		"a replica has just stopped":   {func(c *census, _ time.Duration) { c.members[0].Up = false }, "has heard: l1"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				err := awaitSupport(t.Context(), func(context.Context) (census, error) {
					taken := census{
						nodes: []string{"l1", "v1"}, members: []ledger.Member{{Name: "l1", Up: true, Supports: version.Newest}},
						heard: []enrol.Heard{{Reports: map[string]enrol.Report{"l1": upgraded, "v1": upgraded}}},
					}
					c.edit(&taken, time.Since(began))
					return taken, nil
				})
				if c.refusal == "" {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, c.refusal)
				}
			})
		})
	}
}
