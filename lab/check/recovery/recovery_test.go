package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSoundDesignsAreSafeAndEachMistakeIsFound(t *testing.T) {
	for _, c := range quick {
		r := c.run()
		require.Equal(t, c.want == harmless, r.found == nil, "%s: %q", c, r.steps)
	}
}

func TestWhichOutagesEachDesignEnds(t *testing.T) {
	for _, o := range outages {
		var resume []string
		for _, d := range designs {
			if o.resumes(d.rules) {
				resume = append(resume, d.name)
			}
		}
		require.Equal(t, endedBy[o.name], resume, o.name)
	}
}

var endedBy = map[string][]string{
	"two down, a third restarts":             {"out", "marks", "both", "chosen", "built", "bound"},
	"a gray follower, the leader restarts":   {"out", "marks", "both", "chosen", "built", "bound"},
	"one of five down, two restart":          {"out", "marks", "both", "chosen", "built", "bound"},
	"a power cut, one of three stays off":    {"marks", "both", "chosen", "built"},
	"a power cut, one of five stays off":     {"marks", "both", "chosen", "built"},
	"a zone away, then restarts in turn":     {"out", "both", "chosen", "built"},
	"a cut moves from zone to zone":          {"today", "marks", "chosen", "built", "bound"},
	"a round is given up half way":           {"today", "out", "chosen", "built", "bound"},
	"the whole roster dies":                  {"today", "out", "marks", "both", "chosen", "built", "bound"},
	"the same, beside a dead replica":        {"today", "out", "marks", "both", "bound"},
	"shared machines: one dead, one reboots": {"out", "both"},
}
