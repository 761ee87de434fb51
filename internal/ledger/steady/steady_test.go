package steady

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	todayMs = 1_800_000_000_000
	day     = 24 * time.Hour
	dayMs   = 86_400_000
)

func TestSteadyTimeIsTheTimeThatPassedHoweverTheClocksAreSet(t *testing.T) {
	type verdict struct {
		tenant         string
		seq, epoch     uint64
		dateMs, trueMs int64
	}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var steps []*Step
		var saved []verdict
		var offMs int64
		trueMs, epoch, heads := int64(todayMs), uint64(1), map[string]uint64{}
		for range 40 {
			trueMs += 1 + random.Int64N(dayMs)
			if random.IntN(3) > 0 {
				tenant := []string{"north", "south", "east"}[random.IntN(3)]
				heads[tenant]++
				saved = append(saved, verdict{tenant, heads[tenant], epoch, trueMs + offMs, trueMs})
				continue
			}
			epoch++
			lastMs := trueMs + offMs
			offMs = (random.Int64N(5) - 2) * dayMs
			step := Between(epoch, lastMs, true, trueMs+offMs)
			if step.Leaps() {
				step.Heads = maps.Clone(heads)
			}
			steps = append(steps, &step)
		}
		timeline := NewTimeline(steps...)
		require.Equal(t, trueMs, timeline.Latest(trueMs+offMs))
		for _, v := range saved {
			require.Equal(t, v.trueMs, timeline.SteadyOf(v.tenant, v.seq, v.dateMs))
			require.Equal(t, v.trueMs, timeline.InEpoch(v.epoch, v.dateMs))
			require.Equal(t, v.dateMs, timeline.DateOf(v.trueMs))
		}
	}
}

func TestAStopLastsAsLongAsTheDatesSayButNeverGoesBack(t *testing.T) {
	forward, back := Between(2, todayMs, false, todayMs+dayMs), Between(2, todayMs, false, todayMs-dayMs)
	require.EqualValues(t, todayMs+dayMs, NewTimeline(&forward).Latest(todayMs+dayMs))
	require.EqualValues(t, dayMs, forward.UnmeasuredMs)
	require.EqualValues(t, todayMs, NewTimeline(&back).Latest(todayMs-dayMs))
}

func TestOnlyMeasuredTimeProvesAnAge(t *testing.T) {
	putRight := Between(2, todayMs+3*dayMs, true, todayMs)
	putRight.Heads = map[string]uint64{"north": 7}
	stopped := Between(3, todayMs+dayMs, false, todayMs+100*dayMs)
	timeline := NewTimeline(&putRight, &stopped)
	after := func(days int64) uint64 {
		return timeline.OlderThan("north", 2*day, timeline.Latest(todayMs+days*dayMs))
	}
	require.Zero(t, after(101))
	require.EqualValues(t, 7, after(102))
}
