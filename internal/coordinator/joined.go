package coordinator

import (
	"bytes"
	"context"

	"regioncheck/api"
	"regioncheck/internal/coordinator/verdict"
)

// awaitOthers is await for a save that another submission began. The ledger may have made its reply before this
// submission came, and have erased the verdict since. So the verdict is looked up, unless the save was sent later.
func (c *Coordinator) awaitOthers(ctx context.Context, s *submitting) (*api.Verdict, error) {
	signed, err := c.await(ctx, s)
	if err != nil || s.save.result.Err != nil || s.save.result.Sent.After(s.Arrived) {
		return signed, err
	}
	if err := takeTurn(ctx, c.owedLookups); err != nil {
		return nil, err
	}
	defer c.owedLookups.Release(1)
	switch saved, found, err := c.Ledger.FindOwed(ctx, s.terms.ID); {
	case err != nil:
		return nil, err
	case !found:
		return nil, expired()
	case !bytes.Equal(saved.Body, s.save.result.Saved.Body):
		return verdict.Of(saved, nil, c.Keys, s.WithEvidence)
	}
	return signed, nil
}
