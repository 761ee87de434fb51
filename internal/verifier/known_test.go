//go:build known

package verifier

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// This test shows a bug that is open, so it fails. A script in lab/known plays it.

func TestAFloodOfHellosFarOverCapacityCostsOtherCellsNothing(t *testing.T) {
	cells := offerToCells(t, false, 15, 0.2)
	assert.Zero(t, cells[1].refused)
}
