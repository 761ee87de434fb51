package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Each host is a queue, and a deal takes effect four periods after the lateness that it saw. The load is 1 a period.
func TestAStarvedHostHandsOnItsChecksAndLaterTakesThemBack(t *testing.T) {
	var dealer Dealer
	queued, late := make([]float64, 4), make([]time.Duration, 4)
	dealt := [][]Share{dealer.Deal(late), dealer.Deal(late), dealer.Deal(late), dealer.Deal(late)}
	play := func(periods int, capacities ...float64) (worst time.Duration) {
		for range periods {
			from := 0.0
			for i, share := range dealt[0] {
				require.InDelta(t, from, share.From, 0)
				queued[i], from = max(0, queued[i]+share.To-share.From-capacities[i]), share.To
				late[i] = time.Duration(queued[i] / capacities[i] * float64(Period))
				worst = max(worst, late[i])
			}
			require.InDelta(t, 1, from, 0)
			dealt = append(dealt[1:], dealer.Deal(late))
		}
		return worst
	}
	assert.Less(t, play(20, 0.18, 0.5, 0.5, 0.5), 600*time.Millisecond)
	assert.Less(t, play(400, 0.18, 0.5, 0.5, 0.5), 300*time.Millisecond)
	play(80, 0.5, 0.5, 0.5, 0.5)
	assert.InDelta(t, 0.25, dealt[0][0].To, 0.001)
}
