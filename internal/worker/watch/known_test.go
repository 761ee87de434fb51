//go:build known

package watch

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// These tests show bugs that are open, so they fail. The scripts in lab/known play them.

func TestAHostThatWithholdsSlotsInOutagesIsFlagged(t *testing.T) {
	for _, load := range []bool{true, false} {
		r := newRig(t)
		r.enrol("db")
		r.setData("db", commitment(1).String())
		for range flagPoints {
			r.troubledSlot(load, 0)
			r.untilSlotEnds(false)
		}
		assert.Equal(t, "unconfirmed slow_answers", r.state("db"))
	}
}

func TestAnEditAfterOneWithAWrongDateForgivesNoSlot(t *testing.T) {
	r := newRig(t)
	assert.Equal(t, "unconfirmed slow_answers", r.editAfterALeap(20, func() { r.enrol("other") }))
}
