package verifier

import (
	"time"

	"regioncheck/internal/protocol/wire"
)

// page is the span of time whose challenges fall due together.
const page = 100 * time.Millisecond

// calendar says which challenges are due: never early, and about a page late.
// It holds no pointer for each, so a million cost the collector nothing.
type calendar struct {
	pages map[int64][]wire.ChallengeID
	next  int64 // the first page that is not yet past
}

func (c *calendar) add(at time.Duration, id wire.ChallengeID) {
	if c.pages == nil {
		c.pages = map[int64][]wire.ChallengeID{}
	}
	n := max(int64(at/page), c.next)
	c.pages[n] = append(c.pages[n], id)
}

// due removes and returns up to limit challenges of one page that is past.
func (c *calendar) due(now time.Duration, limit int) []wire.ChallengeID {
	for today := int64(now / page); c.next < today; c.next++ {
		if len(c.pages) == 0 {
			c.next = today
			break
		}
		if ids, ok := c.pages[c.next]; ok {
			if len(ids) > limit {
				c.pages[c.next] = ids[limit:]
				return ids[:limit]
			}
			delete(c.pages, c.next)
			return ids
		}
	}
	return nil
}
