package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/protocol/wire"
)

func TestALoopingSubmitterIsHeldBackAlone(t *testing.T) {
	r, now := new(repeats), time.Unix(1_800_000_000, 0)
	looping, sameSlot := wire.ChallengeID{20: 1}, wire.ChallengeID{17: 1}
	for range maxRepeats {
		assert.True(t, r.allow(looping, now))
	}
	assert.False(t, r.allow(looping, now))
	assert.True(t, r.allow(sameSlot, now))
	assert.True(t, r.allow(looping, now.Add(time.Second)))
}
