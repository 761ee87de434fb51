package load

import (
	"context"
	"math"
	"time"

	"regioncheck/api"
	"regioncheck/lab/link"
)

// lines is one host's delay lines.
type lines struct{ *link.Pool[job, measured] }

func startLines(config link.PoolConfig) (*lines, error) {
	pool, err := link.StartPool[job, measured](config)
	return &lines{pool}, err
}

// prepare has a job's browser connect ahead of its challenge.
func (l *lines) prepare(j job, verifiers []api.Likely) { l.Prepare(j.browser(), verifiers) }

// play has one of the lines do a job.
func (l *lines) play(ctx context.Context, challenge *api.Challenge, j job) (measured, error) {
	ready := link.Now()
	readyMs := link.Millis(ready - link.FromWall(time.Unix(0, j.OriginNs)))
	m, err := l.DoOver(ctx, j.browser(), challenge, j)
	m.QueuedMs = max(0, math.Round(1000*(m.BeganMs-readyMs))/1000)
	m.Crossed = link.Now() - ready - m.Took
	return m, err
}
