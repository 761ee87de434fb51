package regulator

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"regioncheck/lab/check/history"
)

func TestAFeedMustGiveItsRegionsVerdictsOnceAndInOrder(t *testing.T) {
	log := []history.Verdict{{Seq: 1, Region: "US-NJ"}, {Seq: 2, Region: "US-NY"}, {Seq: 3, Region: "US-NJ"}}
	for name, test := range map[string]struct {
		given []uint64
		flaws int
	}{
		"right":            {[]uint64{1, 3}, 0},
		"cut short":        {[]uint64{1}, 1},
		"a gap":            {[]uint64{3}, 1},
		"a repeat":         {[]uint64{1, 3, 3}, 1},
		"out of order":     {[]uint64{3, 1}, 1},
		"another region's": {[]uint64{1, 2, 3}, 1},
	} {
		f := &Feed{Region: "US-NJ", Found: new(history.Violations), numbers: test.given}
		for i := range log {
			f.Compare(&log[i])
		}
		f.Finish()
		assert.Len(t, f.Found.List(), test.flaws, name)
	}
}
