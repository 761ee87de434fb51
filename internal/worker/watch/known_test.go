//go:build known

package watch

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// These tests show bugs that are open, so they fail. The scripts in lab/known play them.

func TestAnEditAfterOneWithAWrongDateForgivesNoSlot(t *testing.T) {
	r := newRig(t)
	assert.Equal(t, "unconfirmed slow_answers", r.editAfterALeap(20, func() { r.enrol("other") }))
}
