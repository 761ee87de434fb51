package ledger

import (
	"math/rand/v2"
	"time"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/credit"
	"regioncheck/internal/ledger/rpc"
)

var credits = version.Since(version.V2, "credits from the ledger's leader, which shares its capacity between the coordinators")

// A coordinator that has had no ask for idleAfter claims only that often.
const idleAfter = 250 * time.Millisecond

// Allowance takes the saves a second that asks would lead to, and the number of challenges that may yet be submitted.
// It says how many checks the ledger can take from this coordinator, and does not wait.
func (c *Client) Allowance(demand float64, reserved int) credit.Allowance {
	o := &c.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	now := time.Now()
	o.need, o.neededAt = credit.Claim{Demand: demand, Reserved: reserved, Waiting: o.waiting.Len()}, now
	allowance := o.account.Allowance(now, o.need)
	allowance.Silent = c.admitted.Read(now).Silent
	return allowance
}

// claim keeps the client's grant fresh until it is closed.
func (c *Client) claim() {
	id := rand.Uint64()
	var sent time.Time
	for ticks := time.Tick(credit.ClaimEvery); ; {
		select {
		case <-ticks:
		case <-c.closed:
			return
		}
		claim := c.outbox.claim()
		if !credits.On(c.id.Version.Active()) || claim == (credit.Claim{}) && time.Since(sent) < idleAfter {
			continue
		}
		claim.Client, sent = id, time.Now()
		reply, err := c.tryOnce(rpc.KindCredit, rpc.EncodeClaim(claim))
		if err != nil {
			continue
		}
		if grant, err := rpc.DecodeGrant(reply); err == nil {
			c.outbox.mu.Lock()
			c.outbox.account.Granted(sent, time.Now(), grant)
			c.startSender()
			c.outbox.mu.Unlock()
		}
	}
}

func (o *outbox) claim() (claim credit.Claim) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if time.Since(o.neededAt) < idleAfter {
		claim = o.need
	}
	claim.Waiting, claim.Capacity = o.waiting.Len(), o.account.Capacity()
	return claim
}
