package buffers

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAHeapOfPointersKeepsItsHeadroom(t *testing.T) {
	assert.Equal(t, 400, scanningPercent(400, 1<<30, 1<<30))
	assert.Equal(t, 400, scanningPercent(400, 10<<20, 0))
}

func TestATableWithoutPointersIsGivenLittleHeadroomWhileItLives(t *testing.T) {
	becomes := func(want uint64) {
		require.Eventually(t, func() bool {
			runtime.GC()
			percent := []metrics.Sample{{Name: "/gc/gogc:percent"}}
			metrics.Read(percent)
			return percent[0].Value.Uint64() == want
		}, time.Minute, time.Millisecond)
	}
	PaceByScanning(400)
	table := make([]byte, 4*ampleHeadroom)
	becomes(30)
	runtime.KeepAlive(table)
	becomes(400)
}
