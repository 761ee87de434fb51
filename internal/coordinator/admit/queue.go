package admit

import (
	"time"

	"regioncheck/internal/base/meter"
)

// A Queue is where work waits for one of the coordinator's cores. It is safe for concurrent use.
type Queue struct{ meter meter.Meter }

// NewQueue returns a queue that the controller watches from now on.
func (c *Controller) NewQueue() *Queue {
	c.mu.Lock()
	defer c.mu.Unlock()
	q := new(Queue)
	c.queues = append(c.queues, q)
	return q
}

// Took notes that the core has taken a batch, whose oldest item had waited so long, with so many first submissions.
func (q *Queue) Took(waited time.Duration, submissions int) {
	now := time.Now()
	q.meter.Enter(now.Add(-waited), submissions)
	q.meter.Leave(now, submissions)
}
