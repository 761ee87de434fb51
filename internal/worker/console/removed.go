package console

import (
	"golang.org/x/sync/errgroup"

	"regioncheck/api"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/protocol/wire"
)

const (
	// mostRechecked is how many verdicts one call may ask about, and lookupsAtOnce how many of them are read together.
	mostRechecked = 100
	lookupsAtOnce = 8
)

// removal says what has become of a verdict that a list shows.
type removal struct {
	// Erased is what is left of it, if its subject has been erased.
	Erased *listed `json:"erased,omitzero"`
	// Gone says that the tenant's log does not have it, as after its retention period.
	Gone bool `json:"gone,omitzero"`
}

// removed takes a list of challenges, and answers for each in the same order. With it, an open list learns of erasures
// without repeating its search, which may have read much of the log.
func (s *service) removed(r *web.Request) (any, error) {
	var challenges []string
	if err := r.NeedTenant(); err != nil {
		return nil, err
	}
	if err := r.Decode(&challenges, api.MaxCheckBytes); err != nil {
		return nil, err
	}
	if len(challenges) > mostRechecked {
		return nil, api.Refuse(api.CodeTooLarge, "one call can ask about %d verdicts", mostRechecked)
	}
	removals := make([]removal, len(challenges))
	lookups, ctx := errgroup.WithContext(r.Context())
	lookups.SetLimit(lookupsAtOnce)
	for i, text := range challenges {
		lookups.Go(func() error {
			id, err := wire.ParseChallengeID(text)
			if err != nil {
				return api.Refuse(api.CodeBadRequest, "%.80q is not a challenge's id", text)
			}
			saved, found, err := s.Ledger.Find(ctx, id)
			if removals[i].Gone = !found || saved.Tenant != r.Tenant; removals[i].Gone {
				return err
			}
			if left := verdict.Redacted(saved); left != nil {
				removals[i].Erased = new(listedRedacted(left))
			}
			return nil
		})
	}
	return removals, r.Aside(lookups.Wait)
}
