package admit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestQuickChecksSetThePaceIfTheyAreMany(t *testing.T) {
	for quickInTen, felt := range map[int]time.Duration{5: 100 * ms, 1: 2710 * ms} {
		var l lags
		for i := range 10 * 10 * lagChecks {
			if i%10 < quickInTen {
				l.note(100 * ms)
			} else {
				l.note(10 * time.Second)
			}
		}
		assert.InEpsilon(t, felt, l.felt(), 0.05)
	}
}
