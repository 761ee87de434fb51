package cluster

import (
	"time"

	"regioncheck/lab/link"
	"regioncheck/lab/run/scenario"
)

// thinQueueBytes is how much may wait for a thin link. Beyond that its senders are held back, as TCP would hold them.
const thinQueueBytes = 16 << 20

// A thinLink carries all that is sent to this host's replicas, first come, first served.
type thinLink struct {
	mbit   float64
	freeAt link.Time
}

// ThinLedger puts a proxy in front of every replica, for Config.LedgerMbit.
func (l Layout) ThinLedger() {
	for i, n := range l {
		l[i].Proxied = n.Proxied || n.Role == scenario.Replica
	}
}

func (l *thinLink) timeFor(bytes int) time.Duration {
	return time.Duration(float64(bytes) * 8 / l.mbit * float64(time.Microsecond))
}

// send returns when the bytes will have crossed, and when the queue has room for more.
func (l *thinLink) send(sent link.Time, bytes int) (crossed, room link.Time) {
	l.freeAt = max(l.freeAt, sent) + l.timeFor(bytes)
	return l.freeAt, l.freeAt - l.timeFor(thinQueueBytes)
}
