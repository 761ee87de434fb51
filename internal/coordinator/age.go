package coordinator

import (
	"context"
	"time"

	"regioncheck/api"
	"regioncheck/internal/challenge"
	"regioncheck/internal/web"
)

// beatAge is more than the age of any beat from which a challenge is issued.
const beatAge = time.Second

// outlived reports whether a challenge may be past its life: it is so on most of the clocks of its verifiers
// that can tell, or none can. One verifier that lies about its clock thus blocks nobody.
func outlived(picks []challenge.Pick, since func(challenge.Pick) (time.Duration, bool)) bool {
	old, young := 0, 0
	for _, pick := range picks {
		if age, known := since(pick); known && age > api.ChallengeLife+beatAge {
			old++
		} else if known {
			young++
		}
	}
	return old > young || young == 0
}

// holdBack keeps an outlived challenge from the ledger until that too would refuse it. The ledger's time misses
// an outage of all its replicas if their wall clocks are behind it, and old measurements would then pass as fresh.
func (c *Coordinator) holdBack(ctx context.Context, terms *challenge.Challenge) error {
	if terms.ExpiresMs() < c.ledgerPassedMs.Load() {
		return nil
	}
	head, err := c.Ledger.Head(ctx, terms.Tenant)
	if err != nil {
		return err
	}
	c.ledgerPassedMs.Store(head.TimeMs)
	if terms.ExpiresMs() < head.TimeMs {
		return nil
	}
	return web.Unavailable("the challenge is too old for a verdict, or none of its verifiers is left to tell, and the ledger has yet to expire it")
}

// since is the time from a pick to its verifier's last beat, if it is up and in the same run.
func (c *Coordinator) since(pick challenge.Pick) (time.Duration, bool) {
	status, up := c.Roster.Member(pick.Verifier).Status()
	return status.Clock - pick.Clock, up && status.Run == pick.Run
}
