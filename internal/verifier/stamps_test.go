package verifier

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/verifier/stamp"
)

func TestMissingStampsAreToldOf(t *testing.T) {
	for missing, withhold := range map[string]func(*rig){
		"arrivals":   func(r *rig) { r.NoReceiveStamps = true },
		"departures": func(r *rig) { r.Stamped = func(stamp.Datagram) []stamp.Datagram { return nil } },
	} {
		r, log := newRig(t), new(strings.Builder)
		v := &Verifier{engine: r.engine, cfg: Config{Log: slog.New(slog.NewTextHandler(log, nil))}}
		unstamped := func() bool {
			for range 10 {
				c := r.client(ms)
				c.send(c.hello(), 0)
				r.run(20 * time.Millisecond)
			}
			return v.Status().Unstamped
		}
		assert.False(t, unstamped(), missing)
		assert.Empty(t, log.String(), missing)

		withhold(r)
		assert.True(t, unstamped(), missing)
		assert.True(t, unstamped(), missing)
		assert.Equal(t, 1, strings.Count(log.String(), "no kernel stamps"), missing)
		assert.Equal(t, tripCounts{stamped: 30, clocked: 60}, r.engine.counts.stamps.udp, missing)

		r.NoReceiveStamps, r.Stamped = false, nil
		assert.False(t, unstamped(), missing)
	}
}
