package serving

import (
	"maps"
	"sync"
)

// sharesKeptMs is how long after its slot a share is remembered. An ask that was held up can still be for that slot.
const sharesKeptMs = 60_000

// shares remembers in which slots this coordinator has given servers a challenge. The first in each draws on a share of the
// service that a tenant's other asks cannot use up. It is safe for concurrent use.
type shares struct {
	mu      sync.Mutex
	slots   map[slotID]share
	sweptMs int64
}

// A share is spent once a challenge has been given out, and claimed while an ask is being answered from it.
type share struct {
	endMs          int64
	claimed, spent bool
}

// claim reports whether the caller may draw on a slot's share. It must call settle either way.
func (all *shares) claim(of slot) (claimed bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if known := all.slots[of.slotID]; known.claimed || known.spent {
		return false
	}
	all.slots[of.slotID] = share{endMs: of.endMs, claimed: true}
	return true
}

// settle takes in the end of an ask.
func (all *shares) settle(of slot, claimed, served bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	known := all.slots[of.slotID]
	all.slots[of.slotID] = share{endMs: of.endMs, claimed: known.claimed && !claimed, spent: known.spent || served}
}

// sweep drops those of slots that are long over.
func (all *shares) sweep(nowMs int64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.sweptMs <= nowMs && nowMs < all.sweptMs+sharesKeptMs/2 {
		return
	}
	all.sweptMs = nowMs
	maps.DeleteFunc(all.slots, func(_ slotID, each share) bool { return each.endMs < nowMs-sharesKeptMs })
}
