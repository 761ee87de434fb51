package watch

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/steady"
)

const firstDayMs = 20_000 * dayMs

func TestEveryMomentIsOnOnePageThatNoLaterStepChanges(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 5))
		var steps []*steady.Step
		onPage := map[int64]string{}
		nowMs, aheadMs := firstDayMs, int64(0)
		for epoch := range uint64(8) {
			c := calendarOf(steady.NewTimeline(steps...))
			for range 3 {
				onPage[nowMs] = c.pageAt(nowMs).id("")
				nowMs += 1 + rng.Int64N(dayMs)
			}
			lastMs := nowMs + aheadMs
			aheadMs = (rng.Int64N(9) - 4) * 17 * dayMs / 24
			steps = append(steps, new(steady.Between(epoch+1, lastMs, true, nowMs+aheadMs)))
		}
		c := calendarOf(steady.NewTimeline(steps...))
		for ms, id := range onPage {
			require.Equal(t, id, c.pageAt(ms).id(""))
		}
		coveredMs := firstDayMs
		for _, p := range c.pagesOf(span{firstDayMs, firstDayMs + 99*dayMs}, nowMs) {
			require.Equal(t, coveredMs, p.FromMs)
			require.Equal(t, p.id(""), c.pageAt(p.FromMs).id(""))
			require.Equal(t, p.id(""), c.pageAt(max(p.FromMs, p.ToMs-1)).id(""))
			coveredMs = p.ToMs
		}
		require.Equal(t, nowMs, coveredMs)
	}
}

func TestOnlyADayThatTheClocksRanThroughIsFinished(t *testing.T) {
	const noonMs, yearMs = firstDayMs + dayMs/2, 365 * dayMs
	for name, c := range map[string]struct {
		steps []steady.Step
		day   int64
	}{
		"set back":               {[]steady.Step{steady.Between(1, noonMs, true, noonMs-yearMs)}, 0},
		"put right after a leap": {[]steady.Step{steady.Between(1, noonMs, true, noonMs+yearMs), steady.Between(2, noonMs+yearMs+9, true, noonMs+9)}, 0},
		"put right after a stop": {[]steady.Step{steady.Between(1, noonMs, false, noonMs+yearMs), steady.Between(2, noonMs+yearMs+9, true, noonMs+9)}, 0},
		"ahead over midnight":    {[]steady.Step{steady.Between(1, noonMs, true, noonMs+dayMs/4), steady.Between(2, noonMs+dayMs/2, true, noonMs+dayMs/4)}, 1},
	} {
		var steps []*steady.Step
		for _, step := range c.steps {
			steps = append(steps, &step)
		}
		days := calendarOf(steady.NewTimeline(steps...))
		assert.Equal(t, firstDayMs+c.day*dayMs, days.pageAt(days.Latest(steps[len(steps)-1].AfterMs)).dayMs, name)
	}
}
