package coordinator

import (
	"context"
	"errors"
	"time"

	"regioncheck/api"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/protocol/challenge"
)

// beatAge is more than the age of any beat from which a challenge is issued.
const beatAge = time.Second

// errOutlived keeps a challenge from the ledger. The ledger's time misses an outage of all its
// replicas if their wall clocks are behind it, and old measurements would then pass as fresh.
var errOutlived = errors.New("the challenge is too old for a verdict, or none of its verifiers is left to tell")

// outlived reports whether a challenge may be past its life: it is young only if most of its
// verifiers that can tell say so. One that lies about its clock thus blocks no confirmation.
func outlived(picks []challenge.Pick, since func(challenge.Pick) (time.Duration, bool)) bool {
	old, young := 0, 0
	for _, pick := range picks {
		if age, known := since(pick); known && age > api.ChallengeLife+beatAge {
			old++
		} else if known {
			young++
		}
	}
	return old >= young
}

func (c *Coordinator) since(pick challenge.Pick) (time.Duration, bool) {
	return c.Roster.Member(pick.Verifier).Since(pick.Run, pick.Clock)
}

// refuseOutlived returns what to tell an outlived challenge if a later read finds no verdict for it.
// Only the ledger can promise that there never will be one.
func (c *Coordinator) refuseOutlived(ctx context.Context, terms *challenge.Challenge) error {
	head, err := c.Ledger.Head(ctx, terms.Tenant)
	if err != nil {
		return err
	}
	if terms.ExpiresMs() < head.TimeMs {
		return expired()
	}
	return web.Unavailable(errOutlived.Error() + ", and the ledger has yet to expire it")
}

func expired() error {
	return api.Refuse(api.CodeExpired, "the challenge is over %v old and has no verdict: ask for a new one", api.ChallengeLife)
}
