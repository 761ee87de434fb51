package reach

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A route can fail just after a test, and then costs two timeouts and the ticks that follow them.
func TestEveryVerifierOfALargeFleetIsGivenUpWithinTenSeconds(t *testing.T) {
	for _, size := range []int{5, 400, 1000} {
		fleet, start := make([]*Verifier, size), time.Unix(1e9, 0)
		for i := range fleet {
			fleet[i] = new(Verifier)
		}
		for now := start; now.Sub(start) < 20*time.Second; now = now.Add(tick) {
			next := due(fleet, now)
			assert.LessOrEqual(t, len(next), 1+size/40, "tests are spread evenly")
			for _, v := range next {
				v.begin(now)
				v.finish(test{}, 0)
			}
			oldest := slices.MinFunc(fleet, func(a, b *Verifier) int { return a.began.Compare(b.began) })
			if now.Sub(start) > testEvery {
				require.Less(t, now.Sub(oldest.began), 10*time.Second-tick-2*(testTimeout+tick))
			}
		}
		last := fleet[size-1]
		last.finish(test{}, 1)
		assert.Contains(t, due(fleet, last.began), last, "a first failure is repeated at once")
	}
}

func TestNoTestRestsOnOneThatFailedOrIsDoubted(t *testing.T) {
	restsOn := func(failures int, doubted bool) []outcome {
		v := new(Verifier)
		if v.finish(test{outcomes: make([]outcome, 1)}, failures); doubted {
			v.Doubt()
		}
		_, passed := v.begin(time.Now())
		return passed.outcomes
	}
	assert.NotEmpty(t, restsOn(0, false))
	assert.Empty(t, restsOn(1, false))
	assert.Empty(t, restsOn(0, true))
}

// A test is void if either side stalled during it.
func TestADoubtOutlastsATestThatWasVoid(t *testing.T) {
	v, now := new(Verifier), time.Now()
	dueAfter := func(result test) bool {
		v.begin(now)
		v.finish(result, 0)
		return len(due([]*Verifier{v}, now.Add(tick))) > 0
	}
	assert.False(t, dueAfter(test{}), "nobody has asked for a test")
	v.Doubt()
	assert.True(t, dueAfter(test{}))
	assert.True(t, dueAfter(test{}))
	assert.False(t, dueAfter(test{outcomes: make([]outcome, 1)}))
}

func TestAnUnusedVerifierIsTestedLessOftenUntilItIsWanted(t *testing.T) {
	v, now := new(Verifier), time.Unix(1e9, 0)
	untilNextTest := func() (waited time.Duration) {
		for ; len(due([]*Verifier{v}, now)) == 0; waited += tick {
			now = now.Add(tick)
		}
		v.begin(now)
		v.finish(test{outcomes: make([]outcome, 1)}, 0)
		return waited
	}
	v.subject.unused = true
	assert.Zero(t, untilNextTest())
	assert.Equal(t, unusedFactor*testEvery, untilNextTest())
	v.Doubt()
	assert.Equal(t, testEvery, untilNextTest())
	v.subject.unused = false
	assert.Equal(t, testEvery, untilNextTest())
}

func TestASparesDoubtIsHeededAtOnceAndThenLessOftenButNeverLost(t *testing.T) {
	v, now := new(Verifier), time.Unix(1e9, 0)
	var whole []int
	for i := range 13 {
		switch {
		case i < 6:
			v.DoubtSpare()
		case i == 9:
			v.Doubt()
		}
		if v.begin(now); v.asked {
			whole = append(whole, i)
		}
		v.finish(test{outcomes: make([]outcome, 1)}, 0)
		now = now.Add(testEvery)
	}
	assert.Equal(t, []int{0, 4, 8, 9}, whole)
}
